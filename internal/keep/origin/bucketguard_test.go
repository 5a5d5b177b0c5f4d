package origin_test

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestASalvageOfAnOlderCopyLeavesAStoppedClusterItsLaterTitles(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 1)
	c.StartAll()
	publish(c, "film", 1)
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: c.Configs[0].S3}
	c.StartAll()
	later := publish(c, "later", 2)
	c.Stop(0)
	_, err := origin.Salvage(t.Context(), copied, c.Authority.Bundle)
	require.ErrorContains(t, err, "--take-bucket")
	c.StartAll()
	requirePlays(t, c, "later", later)
}

// Neither an object nor the bucket's note shows that the film was published again.
func TestASalvageOfAnOlderCopyUndoesNoChangeThatTheBucketHasNotSeen(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	publish(c, "film", 1)
	withdrawn, err := c.Operator.Withdraw(t.Context(), "film")
	require.NoError(t, err)
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: bucket.Door(t).Config}
	c.StartAll()
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/reached") {
			return http.StatusForbidden
		}
		return 0
	})
	draft, film := origintest.Draft("film", 1, 8, 5000)
	require.NoError(t, c.Operator.Upload(t.Context(), film))
	_, err = c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: "film", Changes: withdrawn.Changes}})
	require.True(t, originapi.IsNotYetSafe(err), "%v", err)
	c.Stop(0)
	_, err = origin.Salvage(t.Context(), copied, c.Authority.Bundle)
	require.ErrorContains(t, err, "--take-bucket")
	doors[0].Hook(func(*http.Request) int { return 0 })
	c.StartAll()
	requirePlays(t, c, "film", film)
}

func TestASalvageTakesAnEarlierReleasesBucketOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.StartAll()
	objects := publish(c, "film", 1)
	c.Stop(0)
	bucket.Set("v1/owner", nil)
	bucket.Set("v1/reached", nil)
	r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}
	_, err := r.Salvage(t.Context())
	require.ErrorContains(t, err, "--take-bucket")
	require.Empty(t, bucket.Keys("v1/owner"))

	r.TakeBucket = true
	_, err = r.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func startTwoOnOutsideEtcd(t *testing.T, c *origintest.Cluster) {
	etcd := outsideEtcd(t)
	for i := range c.Configs {
		c.Configs[i].Etcd = etcd
	}
	c.Start(0, 1)
	c.AwaitReady(0, 1)
}

func TestASalvageOfAnOutsideEtcdTakesItsBucketOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 3)
	startTwoOnOutsideEtcd(t, c)
	objects := publish(c, "film", 1)
	c.Stop(0, 1)
	r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}
	_, err := r.SalvageOutside(t.Context(), *c.Configs[0].Etcd)
	require.ErrorContains(t, err, "--take-bucket")

	r.TakeBucket = true
	_, err = r.SalvageOutside(t.Context(), *c.Configs[0].Etcd)
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestANodeFirstJoinsItsBucketWhileEtcdIsAtItsQuota(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 3)
	startTwoOnOutsideEtcd(t, c)
	objects := publish(c, "film", 1)
	raiseQuotaAlarm(t, c)
	c.Start(2)
	awaitProblem(c, 2, "quota")
	requirePlays(t, c, "film", objects, 2)
}

func TestASecondRestoreIntoABucketIsLaterThanTheFirst(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 1)
	c.StartAll()
	first, second := t.TempDir(), t.TempDir()
	save(t, c, first)
	save(t, c, second)
	c.Stop(0)
	const byAFastClock = 4_000_000_000
	require.NoError(t, backup.NoteRestore(first, byAFastClock))
	var eras []uint32
	for _, saved := range []string{first, second} {
		r := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir(), S3: c.Configs[0].S3}, Bundle: c.Authority.Bundle, TakeBucket: true}
		era, err := r.Restore(t.Context(), saved, "")
		require.NoError(t, err)
		eras = append(eras, era)
	}
	require.Greater(t, eras[1], eras[0])
}

// advice counts the log's lines that speak of a restore.
type advice struct{ lines atomic.Int32 }

func (a *advice) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "restore from a backup") {
		a.lines.Add(1)
	}
	return len(line), nil
}

func TestANodeThatWaitsForANewBucketToBeMarkedAdvisesNoRestore(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 3)
	var logged advice
	var looks atomic.Int32
	waited := make(chan struct{})
	for i, door := range doors {
		c.Configs[i].Log = slog.New(slog.NewTextHandler(&logged, nil))
		door.Hook(func(r *http.Request) int {
			if !strings.HasSuffix(r.URL.Path, "/owner") {
				return 0
			}
			if r.Method == http.MethodPut {
				<-waited
			} else if looks.Add(1) == 12 { // The other nodes have then each looked, and begun again.
				close(waited)
			}
			return 0
		})
	}
	c.StartAll()
	require.Zero(t, logged.lines.Load())
}
