package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
)

func backupCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running origin's titles, placements and metadata to a folder",
		Long: "Copy a running origin's titles, placements and metadata to DIR. A later backup to the same folder copies\n" +
			"only what is new, and checks and mends the rest. Every snapshot is kept, unless you give --keep.\n\n" +
			"DIR is a folder on this machine: mount a disk or a share there to have the backup elsewhere. If the origin\n" +
			"can't give some object, all the rest is saved, and the command names it and exits 1.\n\n" +
			"The origin watches the age of each folder, until roadside backups forget gives it up.\n\n" +
			"The backup has no keys: keep a copy of origin.pem too.",
		Args: cobra.ExactArgs(1),
	}
	keep := cmd.Flags().Uint16("keep", 0, "drop all but the newest `N` snapshots, and what only they hold (default: keep all)")
	rereadGB := cmd.Flags().Uint32("reread", 0, "check only so many `GB` of what DIR already holds, in turn, or as much as is copied if that is more (default: all)")
	name := cmd.Flags().String("name", "", "the `name` under which the origin watches this backup, if its machine or path changes from run to run (default: HOST:DIR)")
	return op.operate(cmd, func(client *originapi.Client, args []string) error {
		options := backup.Options{Reread: backup.DefaultReread, Keep: int(*keep), Name: *name}
		if cmd.Flags().Changed("reread") {
			options.Reread = int64(*rereadGB) * 1e9
		}
		var snapshot backup.Snapshot
		err := program.OnItsDisk(cmd.Context(), args[0], func(ctx context.Context) (err error) {
			snapshot, err = options.Save(ctx, client, op.bundle, args[0])
			return err
		})
		if errors.Is(err, backup.ErrIncomplete) {
			return fmt.Errorf("at the origin, %w\nAll the rest is backed up to %s", err, args[0])
		} else if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "backed up %s to %s\n", english.Plural(len(snapshot.Manifests), "title version", ""), args[0])
		for _, note := range snapshot.Notes {
			fmt.Fprintln(cmd.ErrOrStderr(), note)
		}
		return nil
	})
}

func mendCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "mend DIR",
		Short: "Give a running origin the chunks that it has lost, from a backup",
		Long: "Send the origin each object that roadside nodes counts as MISSING, from the backup in DIR.\n" +
			"Any backup that has the bytes will do, or a stopped node's folder, and no title changes.\n" +
			"The origin asks access points by itself.",
		Args: cobra.ExactArgs(1),
	}
	return op.operate(cmd, func(client *originapi.Client, args []string) error {
		mended, err := backup.Mend(cmd.Context(), client, args[0])
		fmt.Fprintf(cmd.OutOrStdout(), "mended %s from %s\n", english.Plural(mended, "object", ""), args[0])
		return err
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DIR --replace|--trial",
		Short: "Prepare a new origin from a backup",
		Long: "Fill node 1's new --data folder from the backup in DIR. Then start that node, and the others on empty\n" +
			"folders. The new origin may have other addresses, another number of nodes, or another kind of store.\n\n" +
			"Access points hand back what was revoked, purged, withdrawn, postponed or barred after the backup, and no view\n" +
			"begins until most have. If a node's folder has survived, copy its file \"withheld\" into the new one too.\n\n" +
			"A trial gets keys of its own, in the folder trial-keys of --data, and opens at once.",
		Args: cobra.ExactArgs(1),
	}
	var snapshot string
	cmd.Flags().StringVar(&snapshot, "snapshot", "", "the `file` within DIR of an earlier snapshot to take, such as snapshots/NAME (default: the latest)")
	trial := cmd.Flags().Bool("trial", false, "practise: found another cluster with keys of its own, which nothing in service accepts")
	replace := cmd.Flags().Bool("replace", false, "replace the origin in service, which stops once a device has reached both")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *trial == *replace {
			return errors.New("give either --trial, to practise beside the origin in service, or --replace, to take its place for good")
		}
		return nil
	}
	refound(cmd, func(r origin.Refounding, args []string) (string, error) {
		r.Trial = *trial
		era, err := r.Restore(cmd.Context(), args[0], snapshot)
		if r.Trial && era != 0 { // A backup that lacks objects is restored all the same.
			r.Tell(describeTrial(r.TrialKeys()))
		}
		return readyAsFirst(r, era), err
	})
	cmd.MarkFlagsMutuallyExclusive("trial", "take-bucket")
	return cmd
}

func describeTrial(keys string) string {
	return fmt.Sprintf("this is a trial, with keys of its own:\n  its nodes take --keys %s\n  its commands take --credential %s\n"+
		"  its access points and tablets take %s, and folders of their own",
		filepath.Join(keys, trust.AuthorityFile), filepath.Join(keys, trust.OperatorFile), filepath.Join(keys, trust.BundleFile))
}

func readyAsFirst(r origin.Refounding, era uint32) string {
	return fmt.Sprintf("%s is ready for era %d: start it as node 1, and the other nodes on empty folders", r.Dir, era)
}

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage --data DIR",
		Short: "Prepare a new origin from the one node that is left",
		Long: "Take a stopped node's --data folder out of its cluster, and make it node 1 of a new one. This is for when\n" +
			"most disks are lost for good: whatever was acknowledged without this node is lost with them.\n\n" +
			"With --etcd, begin a new era on what an outside etcd holds, after that was put back from a snapshot.",
		Args: cobra.NoArgs,
	}
	var etcd etcdFlags
	etcd.add(cmd)
	refound(cmd, func(r origin.Refounding, _ []string) (string, error) {
		config, err := etcd.load()
		if err != nil {
			return "", err
		}
		if config == nil {
			era, err := r.Salvage(cmd.Context())
			return readyAsFirst(r, era), err
		}
		era, err := r.SalvageOutside(cmd.Context(), *config)
		return fmt.Sprintf("etcd is ready for era %d: start the nodes on their own folders", era), err
	})
	_ = cmd.MarkFlagRequired("data") // It fails only for a flag that doesn't exist.
	return cmd
}

// highestEra is the clock's in 2158. Eras have 32 bits, and never go back.
const highestEra = 4_200_000_000

// refound makes cmd one that prepares a new era. prepare says what to do next.
func refound(cmd *cobra.Command, prepare func(origin.Refounding, []string) (string, error)) {
	var f storageFlags
	f.add(cmd)
	var r origin.Refounding
	cmd.Flags().BoolVar(&r.TakeBucket, "take-bucket", false, "use an --s3 that a cluster has used: that one is gone for good, and what only it has may be deleted")
	cmd.Flags().Uint32Var(&r.Era, "era", 0, "begin this `era` or a later one, to replace an origin that the status names")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if r.Era > highestEra {
			return fmt.Errorf("--era is %d, and one above %d would leave too few for later restores", r.Era, uint32(highestEra))
		}
		storage, authority, err := f.load()
		if err != nil {
			return err
		}
		tell := func(line string) { fmt.Fprintln(cmd.OutOrStdout(), line) }
		r.Storage, r.Bundle, r.LastEra, r.Tell = storage, authority.Bundle, backup.EraNote(f.keys+".era"), tell
		var next string
		err = program.OnItsDisk(cmd.Context(), r.Dir, func(ctx context.Context) (err error) {
			cmd.SetContext(ctx)
			next, err = prepare(r, args)
			return err
		})
		if err == nil {
			tell(next)
		}
		return err
	}
}
