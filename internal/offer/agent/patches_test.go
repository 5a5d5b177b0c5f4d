package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// wantingAnother gives an agent that has one table, and has asked for another with a track more.
func wantingAnother(t *testing.T, folder string) (a *Agent, s *station, first, second *placement.Table) {
	s, first = &station{}, tableOf(t, 1)
	second, err := placement.NewTable(first.Layers(), []placement.Entry{first.Entries()[0], {Track: 5}})
	require.NoError(t, err)
	a = New(Config{Station: s, TableFolder: folder})
	downloads(t, a, s, first)
	s.lacks, s.taken = []placement.Digest{second.Digest(), first.Digest()}, nil
	require.NoError(t, a.take(&fleetapi.News{Order: &duty.Order{}}))
	require.Equal(t, []placement.Digest{{}, first.Digest()}, a.beat().Bases)
	return a, s, first, second
}

func TestANewTableComesAsAPatchOnOneInUse(t *testing.T) {
	for _, folder := range []string{t.TempDir(), ""} {
		a, s, first, second := wantingAnother(t, folder)
		require.NoError(t, a.take(&fleetapi.News{Table: second.PatchFrom(first)}))
		require.Len(t, s.taken, 1)
		require.NotNil(t, a.KeptTable(second.Digest()))
	}
}

func TestATableWhoseBaseIsDamagedIsAskedForWhole(t *testing.T) {
	folder := t.TempDir()
	a, s, first, second := wantingAnother(t, folder)
	require.NoError(t, os.WriteFile(filepath.Join(folder, first.Digest().String()), tableOf(t, 2).Encode(), 0o600))
	require.NoError(t, a.take(&fleetapi.News{Table: second.PatchFrom(first)}))
	require.Empty(t, s.taken)
	require.Equal(t, second.Digest(), a.beat().Want)
	require.Empty(t, a.beat().Bases)
	s.lacks = s.lacks[:1]
	require.NoError(t, a.take(&fleetapi.News{Table: fleetapi.PackTable(second)}))
	require.Len(t, s.taken, 1)
}
