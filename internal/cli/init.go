package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/trust"
)

func initCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init [DIR]",
		Short: "Make a new cluster's keys",
		Long:  "Make a new cluster's keys in DIR, which is ./" + keysDir + " unless given. Keys that are there are never overwritten.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := append(args, keysDir)[0]
			if _, err := trust.Init(dir); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s\tsecret: for origin nodes only; keep a copy with your backups\n"+
				"%s\tsecret: for the operator \"admin\"\n%s\tsecret: lets tablets watch; put it beside their bundle\n"+
				"%s\tpublic: for access points and tablets\n%s\tsecret: rotates the keys; keep it in a safe, and on no node\n",
				filepath.Join(dir, trust.AuthorityFile), filepath.Join(dir, trust.OperatorFile),
				filepath.Join(dir, trust.TabletFile), filepath.Join(dir, trust.BundleFile), filepath.Join(dir, trust.RotationFile))
			return err
		},
	}
}
