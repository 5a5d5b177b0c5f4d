package fleet

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/model/experience"
)

// The next leader leaves out the reports that were made meanwhile, so the one that wakes must not claim that time.
func TestAPauseThatCostsTheLeadShowsAsMissing(t *testing.T) {
	for pause := 3 * time.Second; pause < 15*time.Second; pause += 2 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			book := logbook.New(logbook.Config{Dir: t.TempDir(), Keep: time.Hour, Now: time.Now, Leads: func() bool { return false }, Log: slog.New(slog.DiscardHandler)})
			go book.Run(t.Context())
			sites := new(roster)
			lead := func(r *recorder) {
				for range 10 {
					time.Sleep(reviewEvery)
					r.tick(now(), sites)
				}
			}
			first := newRecorder(book, experience.NewBoard(), time.Now)
			began := first.batch.From()
			lead(first)
			time.Sleep(time.Second)
			next := newRecorder(book, experience.NewBoard(), time.Now)
			time.Sleep(pause - time.Second)
			first.tick(now(), sites)
			first.close(sites)
			next.ranAt = now()
			lead(next)
			next.close(sites)
			<-next.written
			found, err := book.Outages(t.Context(), fleetapi.Search{Period: fleetapi.Period{From: began, To: next.batch.From()}})
			require.NoError(t, err)
			require.NotEmpty(t, found.Missing, "after a pause of %v", pause)
		})
	}
}

// BenchmarkLookAtSites is what the history adds to each review of 12,000 sites, of which a third have a full backhaul.
func BenchmarkLookAtSites(b *testing.B) {
	board, sites, looks := experience.NewBoard(), new(roster), make([]siteLook, 12_000)
	for i := range looks {
		sites.members = append(sites.members, member{Site: fleetapi.Site{Name: fmt.Sprint("Stop ", i)}})
		looks[i] = siteLook{isUp: true, beat: beat{heard: true}}
		if i%3 == 0 {
			looks[i].Full = experience.BackhaulFull
		}
	}
	r := newRecorder(logbook.New(logbook.Config{}), board, time.Now)
	for at := r.since; b.Loop(); at += reviewEvery.Seconds() {
		board.NoteFaults(at, findingsOf(looks))
		r.look(at, looks, sites)
	}
}
