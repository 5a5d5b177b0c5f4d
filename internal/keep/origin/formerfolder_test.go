package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestASalvageAdmitsNoFolderThatARestoreLeftBehind(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Outside.Start(t, 1, nil), t.TempDir()
	save(t, c, dir)
	c.Stop(0)
	former, present := c.Configs[0].Dir, t.TempDir()
	c.Configs[0].Dir = present
	c.EmptyEtcd()
	r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}
	_, err := r.Restore(t.Context(), dir, "")
	require.NoError(t, err)
	c.StartAll()
	film := publish(c, "film", 1)
	c.Stop(0)
	for range 2 {
		_, err = r.SalvageOutside(t.Context(), *c.Configs[0].Etcd)
		require.NoError(t, err)
	}

	c.Configs[0].Dir = former
	c.Start(0)
	requireWaits(t, c, 0)
	awaitProblem(c, 0, "has gone on without it")
	c.Stop(0)
	c.Configs[0].Dir = present
	c.StartAll()
	requirePlays(t, c, "film", film)
}

// With a bucket and an outside etcd a folder has no data, so it doesn't matter which of two starts first.
func TestEitherFolderOfALoneNodeGivesAllThatTheOtherAcknowledged(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	publish(c, "film", 1)
	c.Stop(0)
	older, newer := c.Configs[0].Dir, t.TempDir()
	c.Configs[0].Dir = newer
	c.StartAll()
	later := publish(c, "later", 2)
	withdrawFilm(t, c)
	awaitBeat(t, *c.Configs[0].Etcd)
	c.Stop(0)

	c.Configs[0].Dir = older
	c.StartAll()
	entry, err := c.Operator.Title(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, originapi.Withdrawn, entry.State)
	purge(t, c, "film")
	requirePlays(t, c, "later", later)
	draft, last := origintest.Draft("last", 3, 8, 5000)
	for _, upload := range last { // The purge's sweep may still run, and spares only what the bucket lists as new.
		bucket.SetWritten(looseKeys+upload.Hash.String(), time.Now().Add(origintest.Patience))
	}
	c.Publish(draft, last)
	awaitBeat(t, *c.Configs[0].Etcd)
	c.Stop(0)

	c.Configs[0].Dir = newer
	c.StartAll()
	requirePlays(t, c, "later", later)
	requirePlays(t, c, "last", last)
}

func TestAReplacedFolderComesBackOnlyByItsOwnSalvage(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 1, nil)
	salvage := func() {
		_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}.SalvageOutside(t.Context(), *c.Configs[0].Etcd)
		require.NoError(t, err)
	}
	c.Stop(0)
	former := c.Configs[0].Dir
	c.Configs[0].Dir = t.TempDir()
	salvage()
	c.StartAll()
	awaitBeat(t, *c.Configs[0].Etcd)
	c.Stop(0)
	salvage()

	c.Configs[0].Dir = former
	c.Start(0)
	requireWaits(t, c, 0)
	awaitProblem(c, 0, "has gone on without it")
	c.Stop(0)
	salvage()
	c.StartAll()
	requirePlays(t, c, "film", publish(c, "film", 1))
}
