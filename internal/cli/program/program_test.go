package program_test

import (
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/cli/program"
)

func TestADaemonThatEndsWithSuccessNamesTheSignal(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	for _, sent := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		heard := make(chan os.Signal, 1)
		signal.Notify(heard, sent) // The tests may run under nohup.
		daemon := program.New(&cobra.Command{Use: "daemon", RunE: func(cmd *cobra.Command, _ []string) error {
			require.NoError(t, syscall.Kill(os.Getpid(), sent))
			pause.For(cmd.Context(), 20*time.Second)
			return nil
		}})
		daemon.SetArgs([]string{})
		log := standardErrorOf(t, func() { program.Main(daemon) })
		require.Contains(t, log, sent.String())
		signal.Stop(heard)
	}
}

func standardErrorOf(t *testing.T, run func()) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	usual := os.Stderr
	os.Stderr = file
	run()
	os.Stderr = usual
	require.NoError(t, file.Close())
	written, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	return string(written)
}
