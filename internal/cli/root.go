// Package cli turns flags into calls on the packages that do the work. Each command has one file.
package cli

import (
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/cli/apcmd"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/cli/tabletcmd"
)

// Root returns the roadside command with all its subcommands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:   "roadside",
		Short: "A video cache on roadside Wi-Fi access points",
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run", demoCommand(), initCommand(), originCommand(), apcmd.Command(), tabletcmd.Command())
	group("Titles", publishCommand(), lastResortCommand(), titlesCommand(), forecastCommand(), releaseCommand(), viewingCommand(), withdrawCommand(), purgeCommand(), leaseCommand())
	group("Operate", statusCommand(), passengersCommand(), historyCommand(), allowanceCommand(), consoleCommand(), nodesCommand(), apsCommand(), devicesCommand(), settingsCommand(), withinMemory(loadCommand()), linesCommand(), eventsCommand(), replanCommand(), rollbackCommand(),
		credentialsCommand(), keysCommand(), auditCommand(), backupCommand(), backupsCommand(), mendCommand(), restoreCommand(), salvageCommand(), reopenCommand(), heldCommand(), openAPICommand())
	group("Plan a city", withinMemory(importCommand()), withinMemory(cityCommand()), withinMemory(planCommand()), withinMemory(reportCommand()))
	group("Measure", withinMemory(simCommand()), withinMemory(compareCommand()), withinMemory(floorCommand()), drillCommand(), checkCommand(), agentsCommand())
	root.AddCommand(program.VersionCommand(), nodeCommand())
	return program.New(root)
}
