package logbook

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheManualsCopyOutlastsARestoreOfTheOrigin(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/history.md")
	require.NoError(t, err)
	recipe := regexp.MustCompile(`(?m)^    .*/mnt/history.*$`).FindAllString(string(manual), -1)
	require.NotEmpty(t, recipe)
	g, copied := newGroup(t, 1), t.TempDir()
	for _, from := range []time.Time{newYear, newYear.Add(time.Hour)} {
		g.start(0, t.TempDir()) // The second is the restored origin.
		batch := NewBatch(from)
		spend(batch, "bus", 1)
		g.write(0, batch, time.Minute)
		script := strings.NewReplacer("/var/lib/roadside-origin/history", g.voters[0].config.Dir, "/mnt/history", copied).Replace(strings.Join(recipe, "\n"))
		said, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	g.start(0, copied)
	found, err := g.voters[0].Cellular(t.Context(), g.since(newYear))
	require.NoError(t, err)
	require.EqualValues(t, 2000, found.Rows[0].Bytes)
}
