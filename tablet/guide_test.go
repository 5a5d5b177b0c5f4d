package tablet

import (
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
)

// everywhere is a placement in which each access point has the same words of every track.
type everywhere uint64

func (e everywhere) Held(_ int32, _ *chunk.Track, into chunk.Set) {
	for i := range into {
		into[i] = uint64(e)
	}
}

func answerFrom(city guide.City, change func(*guide.Answer)) func(*http.Request, guide.Ask) (guide.Answer, error) {
	return func(_ *http.Request, ask guide.Ask) (answer guide.Answer, _ error) {
		city.Answer(&ask, &answer)
		change(&answer)
		return answer, nil
	}
}

func TestForecastsFromEachNewPlacementAtTheNextContact(t *testing.T) {
	w := newWorld(t)
	film := w.film(60, 4)
	const watched = 50
	var asks atomic.Pointer[guide.Ask]
	under := func(index int32, serial uint64, held everywhere) *fakeAP {
		record := w.record(serial)
		honest := answerFrom(guide.City{Number: record.Number, Placement: held}, func(*guide.Answer) {})
		return w.ap(&fakeAP{index: index, record: record, guide: func(r *http.Request, ask guide.Ask) (guide.Answer, error) {
			asks.Store(&ask)
			return honest(r, ask)
		}})
	}
	r := w.rider(withRoom(4))
	r.SetRoute([]int32{1, 2, 3, 4, 5})
	v := r.goTo(under(1, 1, 1<<watched)).watch(0)
	r.play(v, film, 0, 1)
	expects := func() bool { return v.main.loader.fetch.Expects(watched) }
	r.until(expects)
	first := asks.Load()
	require.Equal(t, []int32{2, 3, 4, 5}, first.Route)

	r.goTo(under(2, 2, 0))
	r.until(func() bool { return !expects() })
	require.NotEqual(t, first.Seed+1, asks.Load().Seed, "a counter would tell whose question it is")
}

func TestPlaysWhateverBecomesOfTheGuide(t *testing.T) {
	full := guide.City{Placement: everywhere(math.MaxUint64)}
	for name, answer := range map[string]func(*http.Request, guide.Ask) (guide.Answer, error){
		"refused": func(*http.Request, guide.Ask) (guide.Answer, error) {
			return guide.Answer{}, wire.Errorf(http.StatusServiceUnavailable, "busy")
		},
		"never answered": func(r *http.Request, _ guide.Ask) (guide.Answer, error) {
			<-r.Context().Done()
			return guide.Answer{}, r.Context().Err()
		},
		"copies beyond the title's end": answerFrom(full, func(*guide.Answer) {}),
		"a way too few":                 answerFrom(full, func(a *guide.Answer) { a.Ways = nil }),
		"times that are no numbers":     answerFrom(full, func(a *guide.Answer) { a.Stay = float32(math.NaN()) }),
		"oversized":                     answerFrom(full, func(a *guide.Answer) { a.Density = make([]uint8, 1<<20) }),
		"a proof that fills a hello": answerFrom(full, func(a *guide.Answer) {
			a.Number, a.Proofs = placement.Number{Era: 1, Serial: 1}, []guide.Proof{{AP: 2, Path: make(placement.Proof, 500)}}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.film(12, 0.1)
			r := w.rider(withRoom(4))
			r.SetRoute([]int32{1, 2, 3})
			v := r.goTo(w.ap(&fakeAP{index: 1, guide: answer})).watch(0)
			r.play(v, film, 0, 6)
			r.goTo(w.ap(&fakeAP{index: 2, guide: answer})).play(v, film, 6, 12)
			r.locked(func() { require.Equal(t, []int32{1, 2}, r.joins, "no contact was given up") })
		})
	}
}

func TestCarriesAProofToAnAccessPointThatMissedTheNews(t *testing.T) {
	w := newWorld(t)
	w.film(60, 4)
	record, path := w.record(2), placement.Proof{{1}, {2}}
	told := w.ap(&fakeAP{index: 1, record: record, guide: answerFrom(guide.City{Number: record.Number}, func(a *guide.Answer) {
		a.Proofs = []guide.Proof{{AP: 2, Path: path}, {AP: 4, Path: path}}
	})})
	r := w.rider(withRoom(4)).goTo(told)
	r.watch(0)
	r.until(func() bool { return len(r.visitor.proofs.byAP) > 0 })
	shown := func(a *fakeAP) placement.Proof {
		r.goTo(a).until(func() bool { return a.proof.Load() != nil })
		return slices.Clone(*a.proof.Load())
	}
	require.Equal(t, path, shown(w.ap(&fakeAP{index: 2})))
	require.Empty(t, shown(w.ap(&fakeAP{index: 3, record: w.record(3)})))
	r.until(func() bool { return r.placement.number().Serial == 3 })
	require.Empty(t, shown(w.ap(&fakeAP{index: 4})), "that proof is of an earlier placement")
}
