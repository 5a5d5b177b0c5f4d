package origin_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/media/title"
)

func TestASalvageRefusesOtherStoresThanItsClusters(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 1)
	c.StartAll()
	objects := publish(c, "film", 1)
	c.Stop(0)
	for cause, bucket := range map[string]*s3.Config{"in a bucket": nil, "none of the cluster's objects": blobtest.NewMemoryBucket().Door(t).Config} {
		_, err := origin.Salvage(t.Context(), origin.Storage{Dir: c.Configs[0].Dir, S3: bucket}, c.Authority.Bundle)
		require.ErrorContains(t, err, cause)
	}
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestAFirstStartOnOtherStoresThanTheRestoresIsRefused(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	objects := publish(c, "film", 1)
	save(t, c, saved)
	bucket := blobtest.NewMemoryBucket().Door(t).Config
	for right, wrong := range map[*s3.Config]*s3.Config{bucket: nil, nil: bucket} {
		c.Stop(0)
		c.Configs[0].Storage = origin.Storage{Dir: t.TempDir(), S3: right}
		_, err := origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.Configs[0].S3 = wrong
		c.Start(0)
		awaitFailure(c, 0, "are not its cluster's")
		c.Configs[0].S3 = right
		c.StartAll()
		requirePlays(t, c, "film", objects)
	}
}

func TestABucketThatTakesNoWritesIsReadAndFreed(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	kept, purged := publish(c, "kept", 1), publish(c, "purged", 2)
	doors[0].Hook(func(r *http.Request) int { return map[string]int{http.MethodPut: http.StatusForbidden}[r.Method] })
	_, err := c.Operator.Withdraw(t.Context(), "purged")
	require.True(t, originapi.IsNotYetSafe(err), "%v", err)
	c.Stop(0)
	c.Start(0)
	awaitProblem(c, 0, "can't use the bucket")
	requirePlays(t, c, "kept", kept)
	_, err = c.Operator.Purge(t.Context(), "purged")
	require.True(t, originapi.IsNotYetSafe(err), "%v", err)
	c.Await(func() error {
		if len(bucket.Keys("v1/titles/"+purged[0].Hash.String())) > 0 {
			return errors.New("the purge has freed nothing")
		}
		return nil
	})
}

func TestALateDeleteFromBeforeASalvageMissesAChunkThatWasPublishedAgain(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	objects, late := publish(c, "film", 1), make(chan string, 1000)
	doors[0].Hook(func(r *http.Request) int {
		if r.Method != http.MethodDelete {
			return 0
		}
		late <- strings.TrimPrefix(r.URL.Path, "/"+blobtest.Bucket+"/")
		<-r.Context().Done()
		return http.StatusGatewayTimeout
	})
	purge(t, c, "film")
	key := <-late
	c.Stop(0)
	doors[0].Hook(func(*http.Request) int { return 0 })
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	c.Await(func() error { return publishMissing(t.Context(), c, "film", objects) })

	bucket.Set(key, nil)
	for len(late) > 0 {
		bucket.Set(<-late, nil)
	}
	requirePlays(t, c, "film", objects)
}

func TestARestartedNodeEndsItsOwnStepInABucket(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	doomed := title.NewObject([]byte("left by an abandoned upload"))
	require.NoError(t, c.Operator.Upload(t.Context(), []title.Object{doomed}))
	c.Stop(0)
	step := []title.Hash{doomed.Hash}
	require.NoError(t, mirrorOf(t, c).Shelves.Sweep(catalogue.Titles, "origin1").Begin(t.Context(), step))

	c.StartAll()
	missing, err := c.Operator.Missing(t.Context(), step)
	require.NoError(t, err)
	require.Equal(t, step, missing)
	require.NotEmpty(t, bucket.Keys("v1/titles-retired/"))
}

func TestAFolderThatGetsAnotherNumberDoesNotSayThatEtcdWentBack(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 3)
	etcd := outsideEtcd(t)
	c.Configs[0].Etcd, c.Configs[1].Etcd, c.Configs[2].Etcd = etcd, etcd, etcd
	client, err := outside.Dial(*etcd)
	require.NoError(t, err)
	defer client.Close()
	c.StartAll()
	c.Stop(0)
	beats := func(node string) (count int64) {
		found, err := client.Get(t.Context(), catalogue.WitnessPrefix+"beats/"+node)
		require.NoError(t, err)
		for _, record := range found.Kvs {
			count = record.Version
		}
		return count
	}
	c.Await(func() error {
		if beats("origin2") < beats("origin1")+2 {
			return errors.New("the second node is not ahead")
		}
		return nil
	})
	c.Stop(1, 2)
	c.Configs[0].Dir, c.Configs[0].Peers = c.Configs[1].Dir, nil
	c.Start(0)
	c.AwaitReady(0)
}

func TestABackupOutlastsAPurgeOfWhatNoNodeCanSayIsGone(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		var once waitingOnce
		var unsure atomic.Value
		unsure.Store("no path")
		c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == originapi.PathDownload { // A batch leaves out what can't be read.
					return
				}
				if !strings.HasSuffix(r.URL.Path, unsure.Load().(string)) {
					next.ServeHTTP(w, r)
					return
				}
				once.Do(func() { purge(t, c, "purged") })
				http.Error(w, "it is not on this node, and another is away", http.StatusServiceUnavailable)
			})
		}
		c.StartAll()
		publish(c, "kept", 1)
		unsure.Store(publish(c, "purged", 2)[0].Hash.String())
		impatient := c.Client(c.Credential(trust.RoleOperator, "backup"), 0)
		saved, err := backup.Save(t.Context(), impatient, c.Authority.Bundle, t.TempDir())
		require.NoError(t, err)
		require.Len(t, saved.Manifests, 1)
	})
}
