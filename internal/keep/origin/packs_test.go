package origin_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	looseKeys = "v1/titles/"
	packKeys  = "v1/titles-packs/"
	packPause = 50 * time.Millisecond
)

// packing is onBucket for nodes that pack at once.
func packing(t *testing.T, nodes int) (*origintest.Cluster, *blobtest.MemoryBucket, []*blobtest.Door) {
	c, bucket, doors := onBucket(t, nodes)
	for i := range c.Configs {
		c.Configs[i].PackPause = packPause
	}
	return c, bucket, doors
}

// publishLong publishes a title that is long enough for a pack.
func publishLong(c *origintest.Cluster, name string, seed uint64) []title.Object {
	draft, objects := origintest.Draft(name, seed, 20, 1000)
	c.Publish(draft, objects)
	return objects
}

func packKey(objects []title.Object) string {
	return packKeys + s3.PacksOf(origintest.DraftOf("any", objects).Tracks[0].Chunks)[0].Name.String()
}

func keyIn(r *http.Request) string { return strings.TrimPrefix(r.URL.Path, "/"+blobtest.Bucket+"/") }

func awaitKeys(c *origintest.Cluster, bucket *blobtest.MemoryBucket, loose, packs int) {
	c.Await(func() error {
		if len(bucket.Keys(looseKeys)) != loose || len(bucket.Keys(packKeys)) != packs {
			return fmt.Errorf("there are %d loose objects and %d packs", len(bucket.Keys(looseKeys)), len(bucket.Keys(packKeys)))
		}
		return nil
	})
}

func flipByte(bucket *blobtest.MemoryBucket, key string, at int) {
	data := bucket.Get(key)
	data[at]++
	bucket.Set(key, data)
}

// requestLog has the keys that were asked for through a door. A listing's is empty.
type requestLog struct {
	mu   sync.Mutex
	keys []string
}

func logRequests(door *blobtest.Door) *requestLog {
	l := new(requestLog)
	door.Hook(func(r *http.Request) int {
		l.add(r)
		return 0
	})
	return l
}

func (l *requestLog) add(r *http.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys = append(l.keys, keyIn(r))
}

// all leaves out the notes, which a node reads every 2 s whatever it does.
func (l *requestLog) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.keys), func(key string) bool { return key == "v1/owner" || key == "v1/reached" })
}

func TestAStartOnPacksMakesUnderOneRequestForEachThousandChunks(t *testing.T) {
	t.Parallel()
	const films, chunks = 4, 5000
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	var last title.Object
	for film := range films {
		draft, objects := origintest.Draft(fmt.Sprint(film), uint64(film), chunks, 8)
		var pack []byte
		for _, last = range objects {
			pack = append(pack, last.Data...)
		}
		bucket.Set(packKey(objects), pack)
		c.Publish(draft, nil)
	}
	for _, lost := range [][]string{nil, {origin.OutlinesName, "bucket-index"}} {
		c.Stop(0)
		for _, name := range lost {
			require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, name)))
		}
		requests := logRequests(doors[0])
		c.StartAll()
		data, err := c.Operator.Chunk(t.Context(), chunkOf(last))
		require.NoError(t, err)
		require.Equal(t, last.Data, data)
		c.AwaitHealed()
		require.Less(t, len(requests.all()), films*chunks/1000, "%q", requests.all())
	}
}

func TestAStartListsLooseChunksAndMissesNoneThatIsGone(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	whole, holed := publish(c, "whole", 1), publish(c, "holed", 2)
	c.Stop(0)
	bucket.Set(looseKeys+holed[3].Hash.String(), nil)
	requests := logRequests(doors[0])
	c.StartAll()
	awaitLost(t, c, 1)
	require.NotContains(t, requests.all(), looseKeys+whole[0].Hash.String())
}

func awaitLost(t *testing.T, c *origintest.Cluster, objects int) {
	c.Await(func() error {
		states, err := c.Operator.Nodes(t.Context())
		if err == nil && (states[0].Missing != objects || states[0].Healed) {
			return fmt.Errorf("the node says %+v", states[0])
		}
		return err
	})
}

func TestADamagedChunkInAPackHasOnlyItsOwnTitleCheckedAndStaysMended(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	publishLong(c, "sound", 1)
	awaitKeys(c, bucket, 1, 1)
	sound := slices.Concat(bucket.Keys(looseKeys), bucket.Keys(packKeys))
	damaged := publishLong(c, "damaged", 2)
	awaitKeys(c, bucket, 2, 2)
	c.AwaitHealed()

	requests := logRequests(doors[0])
	flipByte(bucket, packKey(damaged), 3500)
	flipByte(bucket, packKey(damaged), 9500)
	_, err := c.Client(c.Credential(trust.RoleOperator, "test"), 0).Chunk(t.Context(), chunkOf(damaged[3]))
	require.Error(t, err)
	awaitLost(t, c, 2)
	for _, key := range sound {
		require.NotContains(t, requests.all(), key)
	}

	require.NoError(t, publishMissing(t.Context(), c, "damaged", damaged))
	c.AwaitHealed()
	c.Stop(0) // The node forgets the damage, and finds chunks to pack.
	bucket.Set(looseKeys+damaged[5].Hash.String(), damaged[5].Data)
	c.StartAll()
	awaitKeys(c, bucket, 4, 2)
	requirePlays(t, c, "damaged", damaged)
}

func TestTheScrubberFindsDamagedAndLostPacks(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.Configs[0].ScrubPause = 100 * time.Millisecond
	c.StartAll()
	flipped, short, gone := publishLong(c, "flipped", 1), publishLong(c, "short", 2), publishLong(c, "gone", 3)
	awaitKeys(c, bucket, 3, 3)
	flipByte(bucket, packKey(flipped), 0)
	bucket.Set(packKey(short), bucket.Get(packKey(short))[:1500])
	bucket.Set(packKey(gone), nil)
	awaitLost(t, c, 1+len(short)+len(gone))
	for name, objects := range map[string][]title.Object{"flipped": flipped, "short": short, "gone": gone} {
		c.Await(func() error { return publishMissing(t.Context(), c, name, objects) })
		requirePlays(t, c, name, objects)
	}
	c.AwaitHealed()
}

func TestATitleOutlastsThePacksThatItsChunksWereFoundIn(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.StartAll()
	first := publishLong(c, "first", 1)
	awaitKeys(c, bucket, 1, 1)
	titles := map[string][]title.Object{"cut": first[2:], "trailer": first[:3]}
	for name, objects := range titles {
		missing, err := c.Operator.Missing(t.Context(), []title.Hash{objects[0].Hash})
		require.NoError(t, err)
		require.Empty(t, missing)
		c.Publish(origintest.DraftOf(name, objects), nil)
	}
	c.Publish(origintest.DraftOf("twin", first[2:]), nil)
	purge(t, c, "first")
	purge(t, c, "twin")
	awaitKeys(c, bucket, 2+3, 1)
	for name, objects := range titles {
		requirePlays(t, c, name, objects)
	}
	save(t, c, t.TempDir())
	purge(t, c, "cut")
	purge(t, c, "trailer")
	awaitKeys(c, bucket, 0, 0)
}

func TestANodeReadsThePacksThatWereMadeBeforeItFirstStarted(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 3)
	startTwoOnOutsideEtcd(t, c)
	var films [][]title.Object
	for film := range 6 {
		films = append(films, publishLong(c, fmt.Sprint(film), uint64(film)))
	}
	c.AwaitHealed()
	require.Eventually(t, func() bool { return len(bucket.Keys(packKeys)) > 0 }, origintest.Patience, packPause)
	c.StartAll()
	awaitKeys(c, bucket, len(films), len(films))
	for film, objects := range films {
		for node := range 3 {
			requirePlays(t, c, fmt.Sprint(film), objects, node)
		}
	}
}

func TestPackingNeedsNoRoomForEverythingTwice(t *testing.T) {
	t.Parallel()
	const films = 4
	c, bucket, doors := onBucket(t, 1)
	c.Configs[0].PackPause = time.Hour
	c.StartAll()
	for film := range films {
		publishLong(c, fmt.Sprint(film), uint64(film))
	}
	c.Stop(0)
	c.Configs[0].PackPause = packPause
	var refusals atomic.Int32
	var overfull atomic.Bool
	doors[0].Hook(func(r *http.Request) int {
		if len(bucket.Keys(looseKeys))-films+20*len(bucket.Keys(packKeys)) > 20*(films+1) && r.Method == http.MethodDelete {
			overfull.Store(true)
		}
		if r.Method == http.MethodDelete && refusals.Add(1) <= 40 { // Two rounds delete nothing.
			return http.StatusForbidden
		}
		return 0
	})
	c.StartAll()
	awaitKeys(c, bucket, films, films)
	require.False(t, overfull.Load())
}

// The node stops at each of packing's requests in turn. The bucket carries out its deletes only after the chunks have
// been published again, in a title that needs them loose.
func TestAStopAtAnyPointOfPackingLosesNothing(t *testing.T) {
	t.Parallel()
	for name, point := range map[string]struct {
		method, keys string
		nth          int32
	}{
		"writing": {http.MethodPut, packKeys, 1}, "reading back": {http.MethodGet, packKeys, 1}, "behind the fence": {http.MethodHead, packKeys, 1},
		"the first delete": {http.MethodDelete, looseKeys, 1}, "the last delete": {http.MethodDelete, looseKeys, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := packing(t, 1)
			var begun atomic.Bool
			var seen atomic.Int32
			var late requestLog
			reached := make(chan struct{})
			doors[0].Hook(func(r *http.Request) int {
				begun.CompareAndSwap(false, r.Method == http.MethodPut && strings.HasPrefix(keyIn(r), packKeys))
				if !begun.Load() || r.Method != point.method || !strings.HasPrefix(keyIn(r), point.keys) {
					return 0
				}
				nth := seen.Add(1)
				if nth < point.nth {
					return 0
				}
				if r.Method == http.MethodDelete {
					late.add(r)
				}
				if nth == point.nth {
					close(reached)
				}
				return hang(r)
			})
			c.StartAll()
			film := publishLong(c, "film", 1)
			<-reached
			c.Stop(0)
			doors[0].Hook(func(*http.Request) int { return 0 })
			c.StartAll()
			requirePlays(t, c, "film", film)
			for half, objects := range [][]title.Object{film[:10], film[10:]} {
				c.Await(func() error { return publishMissing(t.Context(), c, fmt.Sprint(half), objects) })
			}
			for _, key := range late.all() {
				bucket.Set(key, nil)
			}
			requirePlays(t, c, "film", film)
			purge(t, c, "film")
			requirePlays(t, c, "0", film[:10])
			requirePlays(t, c, "1", film[10:])
		})
	}
}

// hang answers only once the sender has gone.
func hang(r *http.Request) int {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
	return http.StatusGatewayTimeout
}

func TestALateDeleteMissesAPackThatWasPublishedAgain(t *testing.T) {
	t.Parallel()
	for _, salvage := range []bool{false, true} {
		c, bucket, doors := packing(t, 1)
		c.StartAll()
		film, late := publishLong(c, "film", 1), make(chan string, 1)
		awaitKeys(c, bucket, 1, 1)
		c.Stop(0)
		older := copyOf(t, c, 0)
		c.StartAll()
		doors[0].Hook(func(r *http.Request) int {
			if r.Method != http.MethodDelete {
				return 0
			}
			if strings.HasPrefix(keyIn(r), packKeys) {
				late <- keyIn(r)
			}
			return hang(r)
		})
		purge(t, c, "film")
		key := <-late
		c.Stop(0)
		c.Configs[0].S3 = bucket.Door(t).Config // The manifest's delete may still be on its way to the old one.
		if salvage {
			c.Configs[0].Dir = older
			_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
			require.NoError(t, err)
		}
		c.StartAll()
		if !salvage {
			c.Await(func() error { return publishMissing(t.Context(), c, "film", film) })
		}
		c.AwaitHealed()
		awaitKeys(c, bucket, 1, 1)
		bucket.Set(key, nil)
		requirePlays(t, c, "film", film)
	}
}

func TestNoTitleIsCommittedOnAPackThatIsBeingDeleted(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	draft, film := origintest.Draft("film", 1, 20, 1000)
	var pack []byte
	for _, object := range film {
		pack = append(pack, object.Data...)
	}
	bucket.Set(packKey(film), pack)
	step := []title.Hash{s3.PacksOf(draft.Tracks[0].Chunks)[0].Name}
	require.NoError(t, mirrorOf(t, c).Shelves.Sweep(catalogue.Titles, "origin9").Begin(t.Context(), step))
	c.Publish(draft, film)
	awaitKeys(c, bucket, 1, 2)
	bucket.Set(packKey(film), nil)
	requirePlays(t, c, "film", film)
}

func TestAPurgeInABucketSparesUploadsThatAreUnderWay(t *testing.T) {
	t.Parallel()
	c, bucket, _ := packing(t, 1)
	c.StartAll()
	publishLong(c, "old", 1)
	awaitKeys(c, bucket, 1, 1)
	upload := title.NewObject([]byte("of a title that is being published"))
	key := looseKeys + upload.Hash.String()
	bucket.SetWritten(key, time.Now().Add(origintest.Patience))
	require.NoError(t, c.Operator.Upload(t.Context(), []title.Object{upload}))
	purge(t, c, "old")
	awaitKeys(c, bucket, 1, 0)
	require.Never(t, func() bool { return bucket.Get(key) == nil }, 10*packPause, packPause)
	bucket.SetWritten(key, time.Now().Add(-time.Minute))
	awaitKeys(c, bucket, 0, 0)
}
