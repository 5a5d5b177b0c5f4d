package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/backup"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/originapi"
)

func backupCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running origin's titles, placements and metadata to a folder",
		Long: "Copy a running origin's titles, placements and metadata to DIR. A later backup to the same folder copies\n" +
			"only what is new. The backup has no keys: keep a copy of origin.pem too.",
		Args: cobra.ExactArgs(1),
	}
	return op.operate(cmd, func(client *originapi.Client, args []string) error {
		snapshot, err := backup.Save(cmd.Context(), client, op.bundle, args[0])
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "backed up %d title versions to %s\n", len(snapshot.Manifests), args[0])
		}
		return err
	})
}

func restoreCommand() *cobra.Command {
	var f storageFlags
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Prepare a new origin from a backup",
		Long: "Fill node 1's new --data folder from the backup in DIR. Then start that node, and the others on empty\n" +
			"folders. The new origin may have other addresses, another number of nodes, or another kind of store.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			storage, authority, err := f.load()
			if err != nil {
				return err
			}
			era, err := origin.Restore(cmd.Context(), args[0], storage, authority.Bundle)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "restored into %s, for era %d: start it as node 1, and the other nodes on empty folders\n", storage.Dir, era)
			}
			return err
		},
	}
	f.add(cmd)
	return cmd
}
