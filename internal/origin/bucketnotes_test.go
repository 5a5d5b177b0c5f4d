package origin_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/trust"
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
	require.ErrorContains(t, err, "has seen later metadata")
}

func TestASalvageWaitsLongerForAnAnswerOnASlowBucket(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.StartAll()
	c.Stop(0)
	door := bucket.Door(t)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: door.Config}
	c.StartAll()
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
