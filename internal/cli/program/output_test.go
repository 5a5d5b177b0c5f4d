package program_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli/program"
)

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	const argsVariable = "ROADSIDE_TEST_ARGS"
	if args := os.Getenv(argsVariable); args != "" {
		root := &cobra.Command{Use: "tool"}
		root.AddCommand(program.VersionCommand())
		root.SetArgs(strings.Fields(args))
		program.Main(program.New(root))
		return
	}
	unwritable, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer unwritable.Close()
	for _, args := range []string{"version", "--help", "help version", "completion bash"} {
		var said strings.Builder
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stdout, child.Stderr = append(os.Environ(), argsVariable+"="+args), unwritable, &said
		exit, failed := errors.AsType[*exec.ExitError](child.Run())
		require.True(t, failed, args)
		require.Equal(t, 1, exit.ExitCode(), args)
		require.Equal(t, 1, strings.Count(said.String(), "tool: "), args)
		require.Contains(t, said.String(), "write /dev/stdout", args)
	}
}
