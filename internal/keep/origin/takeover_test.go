package origin_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestNoDeleteOfAnEarlierEraHitsWhatWasRestoredOrPublishedAgain(t *testing.T) {
	t.Parallel()
	for _, salvage := range []bool{false, true} {
		c, bucket, _ := onBucket(t, 1)
		c.StartAll()
		kept, saved, older := publish(c, "kept", 1), t.TempDir(), t.TempDir()
		save(t, c, saved)
		c.Stop(0)
		require.NoError(t, os.CopyFS(older, os.DirFS(c.Configs[0].Dir)))
		c.StartAll()
		later := publish(c, "later", 2)
		c.Stop(0)
		// A purge of both has sent its deletes, and the bucket has carried out only a repeat of one.
		doomed := bucket.Keys("v1/titles/")
		bucket.Set("v1/titles/"+later[0].Hash.String(), nil)

		r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}
		var err error
		if salvage {
			r.Dir = older
			_, err = r.Salvage(t.Context())
		} else {
			r.Dir = t.TempDir()
			_, err = r.Restore(t.Context(), saved, "")
		}
		require.NoError(t, err)
		c.Configs[0].Dir = r.Dir
		c.StartAll()
		c.AwaitHealed()
		c.Await(func() error { return publishMissing(t.Context(), c, "later", later) })
		for _, key := range doomed {
			bucket.Set(key, nil)
		}
		c.Stop(0)
		c.StartAll()
		requirePlays(t, c, "kept", kept)
		requirePlays(t, c, "later", later)
	}
}

func TestASweepThatThawsAfterARestoreNamesNoCopyOfTheNewEra(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	objects, saved := publish(c, "film", 1), t.TempDir()
	save(t, c, saved)
	r := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir(), S3: bucket.Door(t).Config}, Bundle: c.Authority.Bundle, TakeBucket: true}
	var listed atomic.Bool
	restored := make(chan error, 1)
	doors[0].Hook(func(request *http.Request) int {
		switch prefix := request.URL.Query().Get("prefix"); {
		case prefix == "v1/titles/":
			listed.Store(true)
		case strings.HasSuffix(prefix, "titles-retired/") && listed.CompareAndSwap(true, false): // It is about to name its copies.
			_, err := r.Restore(t.Context(), saved, "")
			restored <- err
		}
		return 0
	})
	purge(t, c, "film")
	require.NoError(t, <-restored)
	awaitFailure(c, 0, "it is another cluster's")
	c.Configs[0].Storage = r.Storage
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestANodeThatWasKilledInMidPurgeFreesAFullBucket(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	c.Publish(origintest.Draft("kept", 1, 1, 100))
	deleted, left := title.NewObject([]byte("of the step that was cut short")), title.NewObject([]byte("of the next step"))
	require.NoError(t, c.Operator.Upload(t.Context(), []title.Object{left}))
	c.Stop(0)
	mirror, step := mirrorOf(t, c), []title.Hash{deleted.Hash}
	require.NoError(t, mirror.Shelves.Sweep(catalogue.Titles, "origin1").Begin(t.Context(), step))
	var room atomic.Bool
	doors[0].Hook(func(r *http.Request) int {
		return map[bool]int{true: http.StatusForbidden}[r.Method == http.MethodPut && !room.Load()]
	})

	c.Start(0)
	c.Await(func() error {
		if len(bucket.Keys("v1/titles/"+left.Hash.String())) > 0 {
			return errors.New("the purge has freed nothing")
		}
		return nil
	})
	require.NoError(t, mirror.Sync(t.Context()))
	require.NotEmpty(t, mirror.Shelves.Fence(catalogue.Titles).Against(step), "its keys are not yet retired")
	room.Store(true)
	c.Await(func() error { return publishMissing(t.Context(), c, "film", []title.Object{deleted}) })
	require.NotEmpty(t, bucket.Keys("v1/titles/"+deleted.Hash.String()+"."))
}

func TestAKilledNodesLateWriteRefusesNoSalvage(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	film := publish(c, "film", 1)
	c.Stop(0)
	const key = "v1/reached"
	late := bucket.Get(key)
	var landed atomic.Bool
	doors[0].Hook(func(*http.Request) int {
		if bytes.HasSuffix(bucket.Get(key), []byte("?")) && !landed.Swap(true) {
			bucket.Set(key, late)
		}
		return 0
	})
	salvageLone(t, c)
	require.True(t, landed.Load())
	c.StartAll()
	requirePlays(t, c, "film", film)
}
