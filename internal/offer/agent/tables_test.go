package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

func tableOf(t *testing.T, track chunk.TrackID) *placement.Table {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: track, Spans: []placement.Span{{End: 9, Level: 1}}}})
	require.NoError(t, err)
	return table
}

// downloads gives an order for a new share on a table, and reports whether the agent had to ask for it.
func downloads(t *testing.T, a *Agent, s *station, table *placement.Table) bool {
	s.lacks, s.taken = []placement.Digest{table.Digest()}, nil
	require.NoError(t, a.take(&fleetapi.News{Order: &duty.Order{}}))
	asked := a.beat().Want == table.Digest()
	if asked {
		require.NoError(t, a.take(&fleetapi.News{Table: fleetapi.PackTable(table)}))
	}
	require.Len(t, s.taken, 1)
	return asked
}

func TestATableIsDownloadedOnceAndAgainOnlyIfDamaged(t *testing.T) {
	s, first, second := &station{}, tableOf(t, 1), tableOf(t, 2)
	config := Config{Station: s, TableFolder: filepath.Join(t.TempDir(), "tables")}
	require.True(t, downloads(t, New(config), s, first))
	restarted := New(config)
	require.False(t, downloads(t, restarted, s, first))

	path := filepath.Join(config.TableFolder, first.Digest().String())
	require.NoError(t, os.WriteFile(path, second.Encode(), 0o600))
	require.ErrorIs(t, restarted.take(&fleetapi.News{Order: &duty.Order{}}), placement.ErrUnreadable)
	require.True(t, downloads(t, restarted, s, first))

	require.True(t, downloads(t, restarted, s, second))
	require.NoFileExists(t, path, "no share is on it any more")
}

func TestADiskThatTakesNoTableStopsNoOrder(t *testing.T) {
	s, table, blocked := &station{}, tableOf(t, 1), filepath.Join(t.TempDir(), "tables")
	require.NoError(t, os.WriteFile(blocked, nil, 0o600))
	a := New(Config{Station: s, TableFolder: blocked})
	require.True(t, downloads(t, a, s, table))
	require.False(t, downloads(t, a, s, table))
}

func TestALostTableIsAskedForWithoutAnOrder(t *testing.T) {
	table := tableOf(t, 1)
	a := New(Config{Station: &station{}, TableFolder: t.TempDir()})
	_, err := a.Table(table.Digest())
	require.Error(t, err)
	require.Equal(t, table.Digest(), a.beat().Want)
	require.Zero(t, a.beat().Want, "the origin may not have it, and must go on repeating orders")
	require.NoError(t, a.take(&fleetapi.News{Table: fleetapi.PackTable(table)}))
	_, err = a.Table(table.Digest())
	require.NoError(t, err)
}
