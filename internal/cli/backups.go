package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
)

func backupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backups",
		Short: "List the backup folders whose age the origin watches",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print one JSON array")
	cmd.AddCommand(forgetBackupCommand())
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		watched, err := client.Backups(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, watched, printBackups)
	})
}

func printBackups(out io.Writer, watched []originapi.WatchedBackup) error {
	table := newTable(out)
	fmt.Fprintln(table, "NAME\tLAST WHOLE BACKUP")
	for _, backup := range watched {
		taken := "none yet"
		if !backup.Taken.IsZero() {
			taken = backup.Taken.Local().Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\n", backup.Folder, taken)
	}
	return table.Flush()
}

func forgetBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "forget NAME",
		Short:   "Give up a backup folder, so that its age raises no alert",
		Long:    "Stop watching the age of a folder that roadside backups lists. Nothing is deleted, and its next backup brings it back.",
		Example: "  roadside backups forget keeper:/mnt/scratch",
		Args:    cobra.ExactArgs(1),
	}
	return new(operatorFlags).change(cmd, func(client *originapi.Client, args []string) error {
		err := client.ForgetBackup(cmd.Context(), args[0])
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is no longer watched\n", args[0])
		}
		return err
	})
}
