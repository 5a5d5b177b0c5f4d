package cli_test

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
)

func TestTheProcessLogStaysOutOfACommandsOwnOutput(t *testing.T) {
	var out bytes.Buffer
	root := cli.Root()
	root.SetArgs([]string{"version"})
	root.SetOut(&out)
	root.SetErr(&out)
	require.NoError(t, root.ExecuteContext(t.Context()))

	slog.Warn("a line from elsewhere in the process")
	require.NotContains(t, out.String(), "elsewhere")
}
