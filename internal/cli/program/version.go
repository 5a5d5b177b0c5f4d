package program

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/base/version"
)

// VersionCommand prints the version that the Go tool took from the git tag and commit.
func VersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintln(cmd.OutOrStdout(), "roadside", fullVersion())
		},
	}
}

func fullVersion() string {
	return fmt.Sprintf("%s %s %s/%s", version.Current(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
