package fleet_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestTheOriginMendsLostChunksFromAccessPoints(t *testing.T) {
	t.Parallel()
	r := roomyTown(t)
	entries, err := r.Operator.Titles(t.Context())
	require.NoError(t, err)
	manifest, err := r.Operator.Manifest(t.Context(), entries[0].Manifest)
	require.NoError(t, err)
	stored := manifest.Tracks[0].Chunks
	r.lose(catalogue.Titles, stored[0].Hash, stored[len(stored)-1].Hash)

	r.AwaitHealed()
	_, err = backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	after, err := r.Operator.Title(t.Context(), entries[0].Name)
	require.NoError(t, err)
	require.Equal(t, entries[0].Manifest, after.Manifest)
}

func TestARestoreMendsLostChunksFromALaterPlacement(t *testing.T) {
	t.Parallel()
	mendAfterARestore(t, 1, func(*rig) {})
}

func TestARestoreMendsLostChunksFromALaterVersion(t *testing.T) {
	t.Parallel()
	mendAfterARestore(t, 1, func(r *rig) {
		_, objects := origintest.Draft("late", 1, chunks, chunkBytes)
		objects[1] = title.NewObject(bytes.Repeat([]byte{1}, chunkBytes))
		r.Publish(origintest.DraftOf("late", objects), objects)
	})
}

func TestARestoreMendsLostChunksThatALaterVersionHasMoved(t *testing.T) {
	t.Parallel()
	mendAfterARestore(t, 3, func(r *rig) {
		_, objects := origintest.Draft("late", 1, chunks, chunkBytes)
		objects = slices.Concat(objects[1:], objects[:1])
		r.Publish(origintest.DraftOf("late", objects), objects)
	})
}

// mendAfterARestore backs up a title that is held back, releases it, and restores it without its first and last chunks.
func mendAfterARestore(t *testing.T, nodes int, beforeRelease func(*rig)) {
	r, saved := roomyTownOf(t, nodes), t.TempDir()
	r.hold(true)
	r.publish("late", 1)
	_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, saved)
	require.NoError(t, err)
	beforeRelease(r)
	r.hold(false)
	r.await(func(s *fleetapi.Status) bool {
		return s.Settled && s.Titles == 2 && s.Unplaced == 0 && s.Fleet.Switched == len(r.sites)
	})
	entry, err := r.Operator.Title(t.Context(), "late")
	require.NoError(t, err)
	manifest, err := r.Operator.Manifest(t.Context(), entry.Manifest)
	require.NoError(t, err)
	stored := manifest.Tracks[0].Chunks

	for node := range nodes {
		r.Stop(node)
		r.Configs[node].Dir = t.TempDir()
	}
	_, err = origin.Restore(t.Context(), saved, r.Configs[0].Storage, r.Authority.Bundle)
	require.NoError(t, err)
	r.startWithout(catalogue.Titles, stored[0].Hash, stored[len(stored)-1].Hash)

	r.AwaitHealed()
	_, err = backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
}
