package program_test

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli/program"
)

func TestADaemonThatEndsWithSuccessNamesTheSignal(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	daemon := program.New(&cobra.Command{Use: "daemon", RunE: func(cmd *cobra.Command, _ []string) error {
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		<-cmd.Context().Done()
		return nil
	}})
	var log strings.Builder
	daemon.SetErr(&log)
	daemon.SetArgs([]string{})
	program.Main(daemon)
	require.Contains(t, log.String(), syscall.SIGTERM.String())
}
