// Package cli turns flags into calls on the packages that do the work. Each command has one file.
package cli

import "github.com/spf13/cobra"

// Root returns the roadside command with all its subcommands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:           "roadside",
		Short:         "A video cache on roadside Wi-Fi access points",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addLogFlags(root)
	root.AddCommand(initCommand(), originCommand(), nodesCommand(), credentialsCommand(), backupCommand(), restoreCommand(), salvageCommand())
	root.AddCommand(titlesCommand(), withdrawCommand(), purgeCommand())
	root.AddCommand(checkCommand())
	root.AddCommand(cityCommand(), importCommand(), reportCommand(), consoleCommand(), versionCommand())
	root.AddCommand(publishCommand(), tabletCommand(), demoCommand())
	root.AddCommand(planCommand())
	root.AddCommand(apCommand())
	root.AddCommand(simCommand())
	root.AddCommand(drillCommand(), nodeCommand())
	root.AddCommand(statusCommand(), apsCommand(), loadCommand(), forecastCommand(), replanCommand(), rollbackCommand(), releaseCommand(), agentsCommand())
	root.AddCommand(compareCommand())
	root.AddCommand(floorCommand())
	return root
}
