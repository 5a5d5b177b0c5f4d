package origin_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/media/title"
)

// onBucket makes a cluster whose nodes each have their own way to a new bucket.
func onBucket(t *testing.T, nodes int) (c *origintest.Cluster, bucket *blobtest.MemoryBucket, doors []*blobtest.Door) {
	bucket = blobtest.NewMemoryBucket()
	for range nodes {
		doors = append(doors, bucket.Door(t))
	}
	c = origintest.New(t, nodes)
	for i, door := range doors {
		c.Configs[i].S3 = door.Config
	}
	return c, bucket, doors
}

func awaitFailure(c *origintest.Cluster, node int, cause string) {
	c.Await(func() error { return c.Failure(node, cause) })
}

func TestNoClusterIsFoundedBesideAnothersObjects(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{true, false} {
		c, bucket, _ := onBucket(t, 1)
		c.StartAll()
		objects := publish(c, "film", 1)
		c.Stop(0)
		if !marked { // An earlier release wrote no notes.
			bucket.Set("v1/owner", nil)
			bucket.Set("v1/reached", nil)
		}
		own := c.Configs[0].Dir
		c.Configs[0].Dir = t.TempDir()
		c.Start(0)
		awaitFailure(c, 0, "it has been used by another")
		c.Configs[0].Dir = own
		c.StartAll()
		requirePlays(t, c, "film", objects)
		require.Len(t, bucket.Keys("v1/owner"), 1)
	}
}

func TestARestoreTakesAUsedBucketOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	objects, saved := publish(c, "film", 1), t.TempDir()
	_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
	require.NoError(t, err)
	trial := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir(), S3: doors[0].Config}, Bundle: c.Authority.Bundle}
	_, err = trial.Restore(t.Context(), saved, "")
	require.ErrorContains(t, err, "--take-bucket")
	publish(c, "later", 2)

	trial.TakeBucket = true
	_, err = trial.Restore(t.Context(), saved, "")
	require.NoError(t, err)
	awaitFailure(c, 0, "it is another cluster's")
	c.Configs[0].Storage = trial.Storage
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestMetadataThatIsOlderThanItsBucketMustBeSalvaged(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 1)
	c.StartAll()
	objects, older := publish(c, "film", 1), t.TempDir()
	c.Stop(0)
	require.NoError(t, os.CopyFS(older, os.DirFS(c.Configs[0].Dir)))
	c.StartAll()
	publish(c, "later", 2)
	c.Stop(0)
	c.StartAll() // Its start brings the bucket's note up to date.
	c.Stop(0)

	c.Configs[0].Dir = older
	c.Start(0)
	awaitFailure(c, 0, "gone back in time")
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestANodeSaysThatItLacksTheBucket(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	doors[0].Hook(func(*http.Request) int { return http.StatusForbidden })
	awaitProblem(c, 0, "can't use the bucket")
	doors[0].Hook(func(*http.Request) int { return 0 })
	c.AwaitReady(0)
}

// mirrorOf follows the catalogue in an outside etcd.
func mirrorOf(t *testing.T, c *origintest.Cluster) *catalogue.Catalogue {
	client, err := outside.Dial(*c.Configs[0].Etcd)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	mirror := catalogue.New(client, new(trust.Revocations))
	var following sync.WaitGroup
	following.Go(func() { _ = mirror.Follow(t.Context()) })
	t.Cleanup(following.Wait) // A client must not be closed while a watch begins.
	require.NoError(t, mirror.Sync(t.Context()))
	return mirror
}

func TestASweepThatWasRelievedCanNeverActAgain(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.New(t, 1), t.Context()
	c.Configs[0].Etcd = outsideEtcd(t)
	mirror, step := mirrorOf(t, c), []title.Hash{{1}}
	frozen := mirror.Shelves.Sweep(catalogue.Titles, "origin1")
	require.NoError(t, frozen.Begin(ctx, step))
	stale, successor := mirror.Shelves.Sweep(catalogue.Titles, "origin1"), mirror.Shelves.Sweep(catalogue.Titles, "origin1")
	require.NoError(t, successor.Begin(ctx, step))
	for _, hold := range []*catalogue.Sweep{frozen, stale} {
		require.ErrorIs(t, hold.Confirm(ctx), catalogue.ErrRelieved)
		require.ErrorIs(t, hold.Begin(ctx, step), catalogue.ErrRelieved)
		require.ErrorIs(t, hold.End(ctx, 0), catalogue.ErrRelieved)
	}
	require.Equal(t, []string{"origin1"}, mirror.Shelves.Fence(catalogue.Titles).Against(step))
}

func TestAFenceIsCarriedOnlyOverStepsThatMissItsObjects(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.New(t, 1), t.Context()
	c.Configs[0].Etcd = outsideEtcd(t)
	mirror := mirrorOf(t, c)
	raised, hold := mirror.Shelves.Fence(catalogue.Blobs), mirror.Shelves.Sweep(catalogue.Blobs, "origin1")
	for _, doomed := range []title.Hash{{1}, {2}} {
		require.NoError(t, hold.Begin(ctx, []title.Hash{doomed}))
	}
	require.NoError(t, hold.End(ctx, 0))
	_, err := mirror.Shelves.Carry(ctx, raised, []title.Hash{{1}, {3}})
	require.ErrorIs(t, err, catalogue.ErrRetry)
	carried, err := mirror.Shelves.Carry(ctx, raised, []title.Hash{{3}})
	require.NoError(t, err)
	require.NoError(t, mirror.Shelves.KeepBlob(ctx, carried, title.Hash{3}))
}

func TestANodeThatIsCutOffInMidPurgeHoldsUpNobodyAndHarmsNothing(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 3)
	c.StartAll()
	objects := publish(c, "film", 1)
	deleting, thawed := make(chan struct{}), make(chan struct{})
	began, thaw := sync.OnceFunc(func() { close(deleting) }), sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	for i, door := range doors {
		door.Hook(func(r *http.Request) int {
			if r.Method != http.MethodDelete {
				return 0
			}
			if i < 2 { // They leave the third something to delete.
				select {
				case <-deleting:
				case <-thawed:
				}
				return 0
			}
			began()
			<-thawed
			return http.StatusBadGateway
		})
	}
	purge(t, c, "film")
	<-deleting
	c.Isolate(2)
	c.Operator = c.Client(c.Credential(trust.RoleOperator, "test"), 0, 1)
	c.Await(func() error { return publishMissing(t.Context(), c, "film", objects) })

	// Its deletes now fail, so it retires their keys, and then tries again and again to end its step.
	retired := make(chan struct{})
	retire := sync.OnceFunc(func() { close(retired) })
	doors[2].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "-retired/") {
			retire()
		}
		return 0
	})
	thaw()
	<-retired
	c.Reconnect()
	c.AwaitReady(0, 1, 2)
	c.Stop(2)
	c.StartAll()
	requirePlays(t, c, "film", objects, 2)
	require.NotEmpty(t, bucket.Keys("v1/titles-retired/"))
}

func TestTheFenceOfANodeThatHasLeftTheClusterIsLifted(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	draft, objects := origintest.Draft("film", 1, 2, 1000)
	mirror, step := mirrorOf(t, c), []title.Hash{objects[0].Hash}
	require.NoError(t, mirror.Shelves.Sweep(catalogue.Titles, "origin3").Begin(t.Context(), step))
	require.Eventually(t, func() bool { return len(mirror.Shelves.Fence(catalogue.Titles).Against(step)) == 0 }, origintest.Patience, 50*time.Millisecond)
	c.Publish(draft, objects)
	requirePlays(t, c, "film", objects)
	require.NotEmpty(t, bucket.Keys("v1/titles-retired/"))
}

func TestAPublishIsCommittedBesideAPurgeThatSharesNothingWithIt(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	draft, objects := origintest.Draft("film", 1, 1, 100)
	hold := mirrorOf(t, c).Shelves.Sweep(catalogue.Titles, "origin9")
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, objects[0].Hash.String()) {
			_ = hold.Begin(r.Context(), []title.Hash{{1}}) // It fails only as the test ends.
		}
		return 0
	})
	c.Publish(draft, objects)
}

func TestASlowBucketIsNotTakenForASilentNode(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	draft, objects := origintest.Draft("film", 1, 100, 100)
	c.Publish(draft, objects)
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/titles/") {
			time.Sleep(200 * time.Millisecond)
		}
		return 0
	})
	hashes, err := json.Marshal(title.Hashes(draft.Tracks[0].Chunks))
	require.NoError(t, err)
	// A client of one address waits 20 s whatever it is told. The reads take 5 s.
	answer, err := c.Client(c.Credential(trust.RoleOperator, "test"), 0, 0).Do(t.Context(), originapi.Request{
		Method: http.MethodPost, Path: originapi.PathMissing, Body: net.Buffers{hashes}, Wait: 4 * time.Second,
	})
	require.NoError(t, err)
	var missing []title.Hash
	require.NoError(t, wire.JSON.Decode(answer, 1<<20, &missing))
	require.Empty(t, missing)
}

func TestANodeWithOtherFlagsThanItsClustersDoesNotServe(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.Start(t, 3, nil)
	c.Stop(0, 1, 2)
	right := c.Configs[0]
	c.Configs[0].Peers = nil
	c.Start(0)
	awaitFailure(c, 0, "on the disks of 3 nodes")
	c.Configs[0] = right
	c.Configs[0].S3 = blobtest.NewMemoryBucket().Door(t).Config
	c.Start(0)
	awaitFailure(c, 0, "in a bucket")
}

func TestANodeWithAnotherPrefixDoesNotServe(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	c.Stop(0)
	doors[0].Config.URL += "/other"
	c.Start(0)
	awaitProblem(c, 0, "has nothing of this cluster's")
}

func TestASweepThatKeepsFailingWaitsAndIsNamed(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	hosts := make(chan *origin.Host, 1)
	c.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		hosts <- host
		return func(context.Context) error { return nil }, nil
	}
	c.StartAll()
	c.Publish(origintest.Draft("film", 1, 1, 100))
	doors[0].Hook(func(r *http.Request) int {
		return map[string]int{http.MethodDelete: http.StatusMethodNotAllowed}[r.Method]
	})
	began, host := time.Now(), <-hosts
	purge(t, c, "film")
	require.Eventually(t, func() bool { return host.Fault() != nil }, origintest.Patience, 10*time.Millisecond)
	require.ErrorContains(t, host.Fault(), "can't delete what has been purged")
	require.Greater(t, time.Since(began), 1500*time.Millisecond)
}

func TestABlobIsDroppedOnlyWhileItsConditionHolds(t *testing.T) {
	t.Parallel()
	c, ctx, digest := origintest.New(t, 1), t.Context(), title.Hash{1}
	c.Configs[0].Etcd = outsideEtcd(t)
	mirror := mirrorOf(t, c)
	require.NoError(t, mirror.Shelves.KeepBlob(ctx, mirror.Shelves.Fence(catalogue.Blobs), digest))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	require.Error(t, mirror.Shelves.DropBlob(brief, digest, clientv3.Compare(clientv3.Value("leader"), "=", "deposed")))
	require.NoError(t, mirror.Sync(ctx))
	require.True(t, mirror.Shelves.HasBlob(digest))
}
