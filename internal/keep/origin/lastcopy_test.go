package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func packOf(objects []title.Object) (pack []byte) {
	for _, object := range objects {
		pack = append(pack, object.Data...)
	}
	return pack
}

// publishCuts publishes "old" and "live", which share all chunks but their last, and waits until each has its pack.
func publishCuts(c *origintest.Cluster, bucket *blobtest.MemoryBucket) (old, live []title.Object) {
	old = publishLong(c, "old", 1)
	awaitKeys(c, bucket, 1, 1)
	live = append(slices.Clone(old[:19]), title.NewObject([]byte("new credits")))
	c.Publish(origintest.DraftOf("live", live), live)
	awaitKeys(c, bucket, 2, 2)
	return old, live
}

func awaitKey(c *origintest.Cluster, bucket *blobtest.MemoryBucket, key string, present bool) {
	c.Await(func() error {
		if isThere := bucket.Get(key) != nil; isThere != present {
			return fmt.Errorf("the bucket has %s: %t", key, isThere)
		}
		return nil
	})
}

func salvageLone(t *testing.T, c *origintest.Cluster) {
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
}

// raiseFloor does to the titles' keys what a restore or a salvage does.
func raiseFloor(t *testing.T, door *blobtest.Door) {
	store, err := s3.Open(t.Context(), *door.Config, "titles")
	require.NoError(t, err)
	require.NoError(t, store.RetireAll(t.Context()))
}

func TestAPurgeRescuesWhatOnlyItsPackHasWhole(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.StartAll()
	old, live := publishCuts(c, bucket)
	c.Publish(origintest.DraftOf("trailer", old[:3]), nil)
	c.Stop(0) // Nothing in its memory may be needed.
	flipByte(bucket, packKey(live), 7500)
	flipByte(bucket, looseKeys+old[1].Hash.String(), 0)
	flipByte(bucket, packKey(live), 1500)
	c.StartAll()
	purge(t, c, "old")
	awaitKey(c, bucket, packKey(old), false)
	requirePlays(t, c, "live", live, 0)
	requirePlays(t, c, "trailer", old[:3], 0)
}

func TestAnotherTitlesPackHidesNoDamageFromTheScrub(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.Configs[0].ScrubPause = 100 * time.Millisecond
	c.StartAll()
	old, live := publishCuts(c, bucket)
	flipByte(bucket, packKey(live), 7500)
	flipByte(bucket, packKey(old), 8500)
	awaitKey(c, bucket, looseKeys+live[7].Hash.String(), true)
	awaitKey(c, bucket, looseKeys+old[8].Hash.String(), true)
	c.AwaitHealed()
}

func TestAPackMovesUpWithTheGoodChunksOfAllItsKeys(t *testing.T) {
	t.Parallel()
	_, film := origintest.Draft("film", 1, 20, 1000)
	const whole = -1
	for name, test := range map[string]struct {
		damaged map[string]int // a chunk, by the end of a pack's key
		mended  bool
	}{
		"the oldest is damaged":       {damaged: map[string]int{"": 3, ".1": whole}},
		"each is damaged":             {damaged: map[string]int{"": 3, ".1": 9}},
		"the present one is damaged":  {damaged: map[string]int{".1": whole, ".2": 3}},
		"it is there twice":           {damaged: map[string]int{"": whole, ".2": whole}},
		"a loose chunk has mended it": {damaged: map[string]int{"": 3}, mended: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := packing(t, 1)
			c.StartAll()
			bucket.Set(packKey(film), packOf(film))
			c.Publish(origintest.DraftOf("film", film), nil)
			c.Stop(0)
			bucket.Set(packKey(film), nil)
			for generation, chunk := range test.damaged {
				bucket.Set(packKey(film)+generation, packOf(film))
				if chunk != whole {
					flipByte(bucket, packKey(film)+generation, 1000*chunk)
				}
			}
			if test.mended {
				bucket.Set(looseKeys+film[3].Hash.String(), film[3].Data)
			}
			raiseFloor(t, doors[0])
			raiseFloor(t, doors[0])

			c.StartAll()
			awaitKey(c, bucket, packKey(film)+".2", true)
			awaitKeys(c, bucket, 1, 1)
			require.True(t, bytes.Equal(packOf(film), bucket.Get(packKey(film)+".2")), "the pack that stays is damaged")
			requirePlays(t, c, "film", film, 0)
		})
	}
}

func TestAPackWithALostChunkStaysUntilThatIsMended(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.StartAll()
	film := publishLong(c, "film", 1)
	awaitKeys(c, bucket, 1, 1)
	c.Stop(0)
	flipByte(bucket, packKey(film), 3500)
	salvageLone(t, c)
	c.StartAll()
	awaitLost(t, c, 1)
	require.Equal(t, []string{packKey(film)}, bucket.Keys(packKeys))
	c.Await(func() error { return publishMissing(t.Context(), c, "film", film) })
	awaitKey(c, bucket, packKey(film), false)
	awaitKeys(c, bucket, 1, 1)
	requirePlays(t, c, "film", film)
}

func TestANodeThatIsBehindDeniesNoPackedChunk(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 3)
	c.StartAll()
	operator := c.Credential(trust.RoleOperator, "test")
	draft, film := origintest.Draft("film", 1, 20, 1000)
	_, err := c.Operator.Chunk(t.Context(), chunkOf(film[3]))
	require.Equal(t, http.StatusNotFound, wire.Status(err))
	c.Isolate(2)
	c.Operator = originapi.New(c.Addresses[:2], operator, originapi.Options{Patience: origintest.Patience})
	defer c.Operator.Close()
	bucket.Set(packKey(film), packOf(film))
	c.Publish(draft, nil)
	_, err = c.Client(operator, 2).Chunk(t.Context(), chunkOf(film[3]))
	require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), "%v", err)
}

func TestABucketThatIgnoresRangesLosesNothing(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	var probes atomic.Int32
	doors[0].Hook(func(r *http.Request) int {
		if r.Header.Get("Range") != "" && !strings.HasPrefix(keyIn(r), packKeys) {
			probes.Add(1)
		}
		r.Header.Del("Range")
		return 0
	})
	c.StartAll()
	draft, packed := origintest.Draft("packed", 1, 20, 1000)
	bucket.Set(packKey(packed), packOf(packed))
	c.Publish(draft, nil)
	requirePlays(t, c, "packed", packed, 0)

	loose := publishLong(c, "loose", 2)
	c.Stop(0)
	before := probes.Load()
	c.StartAll()
	require.Eventually(t, func() bool { return probes.Load() > before+1 }, origintest.Patience, packPause)
	require.Nil(t, bucket.Get(packKey(loose)))
	requirePlays(t, c, "loose", loose, 0)
}

func TestAPurgeFreesWhatANodeHeldBeforeItStartedAnew(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, shift := startShiftable(t)
		c.Stop(0)
		host := mountedHost(c, 0)
		c.StartAll()
		publish(c, "film", 1)
		c.AwaitHealed()
		before := host.Load()
		shift.setForward()
		require.Eventually(t, func() bool { return host.Load() != before }, origintest.Patience, packPause)
		c.AwaitHealed()
		purge(t, c, "film")
		require.Eventually(t, func() bool {
			packs, err := filepath.Glob(filepath.Join(c.Configs[0].Dir, "titles", "*.pack"))
			return err == nil && len(packs) == 0
		}, origintest.Patience, packPause)
	})
}

func TestALossThatOneNodeFindsInABucketIsKnownToAll(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 3)
	c.StartAll()
	film, saved := publish(c, "film", 1), t.TempDir()
	save(t, c, saved)
	c.AwaitHealed()
	for _, door := range doors { // No scrub must find it.
		door.Hook(func(r *http.Request) int {
			return map[string]int{looseKeys: http.StatusForbidden}[r.URL.Query().Get("prefix")]
		})
	}
	flipByte(bucket, looseKeys+film[3].Hash.String(), 0)
	operator := c.Credential(trust.RoleOperator, "test")
	_, err := c.Client(operator, 0).Chunk(t.Context(), chunkOf(film[3]))
	require.Error(t, err)
	awaitLost(t, c, 1)
	c.Await(func() error {
		states, err := c.Operator.Nodes(t.Context())
		if slices.ContainsFunc(states, func(node originapi.Node) bool { return node.Missing != 1 }) {
			return fmt.Errorf("the nodes say %+v", states)
		}
		return err
	})
	mended, err := backup.Mend(t.Context(), c.Client(operator, 1), saved)
	require.NoError(t, err)
	require.Equal(t, 1, mended)
	requirePlays(t, c, "film", film, 0)
}

// The step read the chunk from its pack, and sent a delete that the bucket carries out late.
func TestAReliefSheltersAChunkThatItsPackHasLostSinceTheStep(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.Configs[0].Etcd, c.Configs[0].PackPause = outsideEtcd(t), time.Hour
	c.StartAll()
	film := publishLong(c, "film", 1)
	bucket.Set(packKey(film), packOf(film))
	flipByte(bucket, packKey(film), 3500)
	mirror, step := mirrorOf(t, c), []title.Hash{film[3].Hash}
	require.NoError(t, mirror.Shelves.Sweep(catalogue.Titles, "origin9").Begin(t.Context(), step))
	require.Eventually(t, func() bool { return len(mirror.Shelves.Fence(catalogue.Titles).Against(step)) == 0 }, origintest.Patience, packPause)
	bucket.Set(looseKeys+film[3].Hash.String(), nil)
	requirePlays(t, c, "film", film, 0)
}

func TestAChunkThatWasLooseOnlyForAPurgedTitleGoes(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.StartAll()
	film := publishLong(c, "film", 1)
	awaitKeys(c, bucket, 1, 1)
	c.Publish(origintest.DraftOf("trailer", film[:3]), nil)
	purge(t, c, "trailer")
	awaitKeys(c, bucket, 1, 1)
	requirePlays(t, c, "film", film)
}

func TestPackingGoesOnWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 3)
	c.StartAll()
	first := publishLong(c, "first", 0)
	awaitKeys(c, bucket, 1, 1)
	requirePlays(t, c, "first", first, 0)
	requirePlays(t, c, "first", first, 1)
	c.Stop(2)
	films := map[string][]title.Object{}
	for film := range uint64(12) {
		films[fmt.Sprint(film)] = publishLong(c, fmt.Sprint(film), 1+film)
	}
	awaitKeys(c, bucket, 13, 13)
	for name, film := range films {
		requirePlays(t, c, name, film, 0)
	}
}

func TestGarbageThatCannotBeReadHoldsUpOnlyThePacksThatItMayDescribe(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	clip, first, second := publish(c, "clip", 1), publishLong(c, "first", 2), publishLong(c, "second", 3)
	awaitKeys(c, bucket, 3+len(clip), 2)
	failReadsOf := func(object title.Hash) {
		doors[0].Hook(func(r *http.Request) int {
			return map[string]int{http.MethodGet + looseKeys + object.String(): http.StatusForbidden}[r.Method+keyIn(r)]
		})
	}
	stray := title.NewObject([]byte("an unfinished upload"))
	bucket.Set(looseKeys+stray.Hash.String(), stray.Data)
	failReadsOf(stray.Hash)
	purge(t, c, "first")
	awaitKey(c, bucket, packKey(first), false)
	awaitKey(c, bucket, looseKeys+stray.Hash.String(), false)

	entry, err := c.Operator.Title(t.Context(), "second")
	require.NoError(t, err)
	failReadsOf(entry.Manifest)
	purge(t, c, "second")
	purge(t, c, "clip")
	awaitKeys(c, bucket, 1, 1)
	require.NotNil(t, bucket.Get(packKey(second)))
	failReadsOf(stray.Hash)
	awaitKeys(c, bucket, 0, 0)
}

func refuseReadsOf(door *blobtest.Door, keys ...string) {
	door.Hook(func(r *http.Request) int {
		if r.Method == http.MethodGet && slices.Contains(keys, keyIn(r)) {
			return http.StatusForbidden
		}
		return 0
	})
}

func TestTwoPacksThatCannotBeReadHoldUpNoOtherPurge(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	old, live := publishCuts(c, bucket)
	other := publishLong(c, "other", 2)
	awaitKeys(c, bucket, 3, 3)
	refuseReadsOf(doors[0], packKey(old), packKey(live))
	purge(t, c, "old")
	purge(t, c, "other")
	awaitKey(c, bucket, packKey(other), false)
	awaitKeys(c, bucket, 2, 2)
	refuseReadsOf(doors[0])
	awaitKey(c, bucket, packKey(old), false)
	requirePlays(t, c, "live", live)
}
