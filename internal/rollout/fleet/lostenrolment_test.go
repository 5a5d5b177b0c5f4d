package fleet_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

func TestAnEnrolmentWhoseAnswerIsLostShutsNobodyOut(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	// While this is set, the origin carries an enrolment out, and its client is stopped before the answer.
	var stopClient atomic.Pointer[context.CancelFunc]
	c.Stop(0)
	c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			stop := stopClient.Load()
			if r.URL.Path != originapi.PathEnrol || stop == nil {
				next.ServeHTTP(w, r)
				return
			}
			next.ServeHTTP(httptest.NewRecorder(), r)
			(*stop)()
			panic(http.ErrAbortHandler)
		})
	}
	c.StartAll()
	loseAnswer := func(token trust.Token) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stopClient.Store(&stop)
		defer stopClient.Store(nil)
		_ = c.enrolment(token).Run(ctx, func(ctx context.Context, _ *trust.Credential) error { // It ends with the stop.
			<-ctx.Done()
			return nil
		})
	}

	first := c.add("north")
	loseAnswer(first)
	c.start(first)
	c.awaitReadiness(ready)
	c.stop()

	loseAnswer(c.token("north"))
	c.start("")
	c.awaitReadiness(ready)
	require.NoFileExists(t, filepath.Join(c.dir, "ap.pem.pending"))
	c.stop()

	beforeTheList := c.token("north")
	loseAnswer(beforeTheList)
	c.token("north")
	c.token("north")
	c.start(beforeTheList)
	c.awaitReadiness(ready)
	c.stop()

	inSettings := c.token("north")
	loseAnswer(inSettings)
	c.start(inSettings)
	c.awaitReadiness(ready)
	c.stop()
	loseAnswer(c.token("north"))
	c.start(inSettings)
	c.awaitReadiness(ready)
}

func TestASiteThatHadNoOrderBeforeARestoreLearnsItsNewIndex(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	saved := c.backUp()
	c.start(c.add("north"))
	c.awaitReadiness(ready)

	c.restore(saved)
	c.add("first")
	c.add("north")
	c.publish("film", 1)
	c.awaitIndex(1)
}
