package fleet

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

var plainAsk = guide.Ask{Tracks: []chunk.TrackID{1}, Count: 10, AP: flow.None}

func quietAnswerers(city func() guide.City) *answerers {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "guides"})
	return newAnswerers(&metrics{guides: counter, guidesRefused: counter}, slog.New(slog.DiscardHandler), city)
}

func TestACrowdOfQuestionsTakesAStreamsReaderNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := quietAnswerers(nil)
		q := newQuestions(&guides{node: &node{metrics: a.metrics}, answerers: a, limits: map[int32]*rate.Limiter{}}, 0)
		encoded, err := wire.CBOR.Marshal(plainAsk)
		require.NoError(t, err)
		began := time.Now()
		for id := range uint32(10 * guide.WorkBurst) {
			q.take(&fleetapi.Question{ID: id, Ask: encoded})
		}
		require.Zero(t, time.Since(began))
		require.Len(t, a.queue, guide.WorkBurst/plainAsk.Work())
	})
}

func TestAPanicCostsOnlyItsOwnGuide(t *testing.T) {
	broken := true
	a := quietAnswerers(func() guide.City {
		if broken {
			broken = false
			panic("a bug")
		}
		return guide.City{}
	})
	answers := make(chan []byte, 2)
	for range 2 {
		a.submit(&question{ask: plainAsk, done: func(answer []byte) { answers <- answer }})
	}
	go a.work(t.Context())
	require.Nil(t, <-answers)
	require.NotNil(t, <-answers)
}
