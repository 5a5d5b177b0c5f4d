package purge_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
)

// runFor opens a ledger, gives it some purges, and stops it after a time.
func runFor(t *testing.T, path string, d time.Duration, purges ...originapi.Purge) *purge.Ledger {
	l := purge.Open(path, slog.Default())
	l.Hear(purges...)
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	l.Run(ctx)
	return l
}

func TestAPurgeIsRememberedAcrossRestartsUntilItsPassesHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "purges")
		runFor(t, path, originapi.PassLife+time.Minute, originapi.Purge{Track: 7, Era: 1})
		require.True(t, runFor(t, path, 90*time.Minute).Voids(7, 1))
		require.False(t, runFor(t, path, 90*time.Minute).Voids(7, 1))
	})
}

func TestAReaderGetsWhatItLacksAndAllFromAnotherLedger(t *testing.T) {
	first, second := originapi.Purge{Track: 1, Era: 1}, originapi.Purge{Track: 2, Era: 1}
	synctest.Test(t, func(t *testing.T) {
		l := runFor(t, "", 0, first)
		_, had := l.After(purge.Cursor{})
		l.Hear(first, second)
		lacked, _ := l.After(had)
		require.Equal(t, []originapi.Purge{second}, lacked)
		lacked, _ = runFor(t, "", 0, second, first).After(had)
		require.Len(t, lacked, 2)
	})
}

func TestNoDamagedFilePassesForAShorterList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "purges")
	runFor(t, path, 0, originapi.Purge{Track: 7, Era: 1})
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(saved) {
		saved[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, saved, 0o600))
		l := purge.Open(path, slog.New(slog.DiscardHandler))
		require.True(t, l.IsLost() || l.Voids(7, 1), "bit %d", bit)
		saved[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAClusterThatIsFoundedOnNothingInheritsNoPurge(t *testing.T) {
	path := filepath.Join(t.TempDir(), "purges")
	l := purge.Open(path, slog.Default())
	l.Follow("first")
	l.Hear(originapi.Purge{Track: 7, Era: 1})
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.Run(stopped)
	for lineage, isVoid := range map[string]bool{"first": true, "": true, "second": false} {
		restarted := purge.Open(path, slog.Default())
		restarted.Follow(lineage)
		require.Equal(t, isVoid, restarted.Voids(7, 1), lineage)
	}
}
