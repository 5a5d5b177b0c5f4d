package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
)

func TestASalvageOfAnOlderCopyUndoesNoEnrolment(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.StartAll()
	tokens, err := c.Operator.Tokens(t.Context(), trust.RoleOperator, []string{"ana"})
	require.NoError(t, err)
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: bucket.Door(t).Config}
	c.StartAll()
	_, err = c.Client(c.Authority.Bundle).Enrol(t.Context(), c.Authority.Bundle, tokens[0])
	require.NoError(t, err)
	c.Stop(0)
	_, err = origin.Salvage(t.Context(), copied, c.Authority.Bundle)
	require.ErrorContains(t, err, "--take-bucket")
}

func TestASalvageWaitsLongerForAnAnswerOnASlowBucket(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	c.Stop(0)
	door := bucket.Door(t)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: door.Config}
	c.StartAll()
	bucket.Set("v1/reached", nil) // It then has no address at which to ask.
	answered := make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	defer answer()
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/reached") {
			<-answered
		}
		return 0
	})
	door.Hook(func(r *http.Request) int {
		if !strings.HasSuffix(r.URL.Path, "/reached") {
			return 0
		}
		time.Sleep(time.Second)
		if r.Method == http.MethodPut {
			time.AfterFunc(7*time.Second, answer)
		}
		return 0
	})
	_, err := origin.Refounding{Storage: copied, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.ErrorContains(t, err, "still at work")
}

func TestASalvageFindsANodeWhoseOwnWayToTheBucketIsSlow(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: bucket.Door(t).Config}
	c.StartAll()
	salvaged := make(chan struct{})
	defer close(salvaged)
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut {
			<-salvaged
		}
		return 0
	})
	for _, bundle := range []*trust.Bundle{c.Authority.Bundle, c.Authority.Bundle.Public()} {
		_, err := origin.Refounding{Storage: copied, Bundle: bundle, TakeBucket: true}.Salvage(t.Context())
		require.ErrorContains(t, err, "still at work")
	}
}

func TestASalvageGoesOnBesideNodesThatWaitOnEmptyFolders(t *testing.T) {
	t.Parallel()
	c, _, _ := onBucket(t, 3)
	c.StartAll()
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	c.Stop(0, 1, 2)
	wipe(t, c, 1)
	wipe(t, c, 2)
	c.Start(1, 2)
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle.Public(), TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

// Some stores take one write a second to a key, and a node whose own write is refused is not ready.
func TestEnrolmentsDoNotEachWriteTheBucketsNote(t *testing.T) {
	t.Parallel()
	const enrolments = 20
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	var names []string
	for i := range enrolments {
		names = append(names, fmt.Sprint("bus-", i))
	}
	tokens, err := c.Operator.Tokens(t.Context(), trust.RoleTablet, names)
	require.NoError(t, err)
	var writes atomic.Int32
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/reached") {
			writes.Add(1)
		}
		return 0
	})
	var enrolling errgroup.Group
	for _, token := range tokens {
		time.Sleep(50 * time.Millisecond) // Each comes after the last one's commit.
		enrolling.Go(func() error {
			_, err := c.Client(c.Authority.Bundle).Enrol(t.Context(), c.Authority.Bundle, token)
			return err
		})
	}
	require.NoError(t, enrolling.Wait())
	require.LessOrEqual(t, int(writes.Load()), enrolments/2)
}
