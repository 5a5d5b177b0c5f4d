package cli

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/backup"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
)

func backupCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running origin's titles, placements and metadata to a folder",
		Long: "Copy a running origin's titles, placements and metadata to DIR. A later backup to the same folder copies\n" +
			"only what is new, and checks and mends the rest. The backup has no keys: keep a copy of origin.pem too.",
		Args: cobra.ExactArgs(1),
	}
	return op.operate(cmd, func(client *originapi.Client, args []string) error {
		snapshot, err := backup.Save(cmd.Context(), client, op.bundle, args[0])
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "backed up %s to %s\n", english.Plural(len(snapshot.Manifests), "title version", ""), args[0])
		}
		return err
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Prepare a new origin from a backup",
		Long: "Fill node 1's new --data folder from the backup in DIR. Then start that node, and the others on empty\n" +
			"folders. The new origin may have other addresses, another number of nodes, or another kind of store.\n\n" +
			"Access points hand back the revocations that came after the backup. To have them from the first moment,\n" +
			"copy the file \"revocations\" from a surviving node's folder into the new one.",
		Args: cobra.ExactArgs(1),
	}
	return refound(cmd, func(storage origin.Storage, bundle *trust.Bundle, args []string) (uint32, error) {
		return origin.Restore(cmd.Context(), args[0], storage, bundle)
	})
}

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage --data DIR",
		Short: "Prepare a new origin from the one node that is left",
		Long: "Take a stopped node's --data folder out of its cluster, and make it node 1 of a new one. This is for when\n" +
			"most disks are lost for good: whatever was acknowledged without this node is lost with them.",
		Args: cobra.NoArgs,
	}
	refound(cmd, func(storage origin.Storage, bundle *trust.Bundle, _ []string) (uint32, error) {
		return origin.Salvage(cmd.Context(), storage, bundle)
	})
	_ = cmd.MarkFlagRequired("data") // It fails only for a flag that doesn't exist.
	return cmd
}

// refound makes cmd one that prepares node 1's folder for a new era.
func refound(cmd *cobra.Command, prepare func(origin.Storage, *trust.Bundle, []string) (uint32, error)) *cobra.Command {
	var f storageFlags
	f.add(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		storage, authority, err := f.load()
		if err != nil {
			return err
		}
		era, err := prepare(storage, authority.Bundle, args)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is ready for era %d: start it as node 1, and the other nodes on empty folders\n", storage.Dir, era)
		}
		return err
	}
	return cmd
}
