package fleet

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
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
			paused := time.Now()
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
			require.False(t, found.Missing[0].From.After(paused), "the gap begins late after a pause of %v", pause)
		})
	}
}

func TestAnOutageThatNobodySawEndIsNotStretchedOverLaterTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ago := func(minutes int) time.Time { return time.Now().Add(-time.Duration(minutes) * time.Minute) }
		board, sites := experience.NewBoard(), &roster{byName: map[string]int32{"quay": 0}}
		newRecorder(logbook.New(logbook.Config{}), board, time.Now).recall(&fleetapi.History[fleetapi.Outage]{
			Rows:    []fleetapi.Outage{{Period: fleetapi.Period{From: ago(50), To: ago(40)}, Site: "quay", Fault: "down", Lasts: true}},
			Missing: []fleetapi.Gap{{Period: fleetapi.Period{From: ago(40), To: ago(35)}}, {Period: fleetapi.Period{From: ago(1), To: ago(0)}}},
		}, sites)
		for minutes, want := range map[float64]experience.Cause{45: "down", 37: "down", 20: experience.Unknown} {
			at := now() - 60*minutes
			cause, _ := board.Blame(&experience.Dated{Incident: experience.Incident{Place: experience.Place{InRange: true, Missed: experience.NoAP}}, From: at, To: at})
			require.Equal(t, want, cause, minutes)
		}
	})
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

// BenchmarkHearACity is the leader's work for one second's summaries, from their bytes on: 6,000 beats of 12,000 sites, and
// 7,000 reports of 60,000 vehicles.
func BenchmarkHearACity(b *testing.B) {
	const siteCount, summaries = 12_000, 12
	sites, p := new(roster), newPassengers(&node{book: logbook.New(logbook.Config{}), Config: Config{Clock: time.Now}})
	for i := range siteCount {
		sites.members = append(sites.members, member{Site: fleetapi.Site{Name: fmt.Sprint("Stop ", i)}})
	}
	p.recorder.since, p.recorder.writerBegan, p.recorder.isRecalling = 0, 0, false
	var beats, reports int
	for b.Loop() {
		for range summaries {
			b.StopTimer()
			s := summary{Clock: now()}
			for range siteCount / 2 / summaries {
				beats++
				s.Tidings.Counters = append(s.Tidings.Counters, siteCounter{AP: int32(beats % siteCount), Run: 1 << 60, Sent: int64(beats) << 10, Hit: int64(beats) << 9, Uptime: 1e6})
			}
			for range 7000 / summaries {
				reports++
				vehicle := reports % 60_000
				s.Tidings.Reports = append(s.Tidings.Reports, experience.Report{
					ID: uint64(vehicle+1)<<20 + uint64(reports/60_000), Vehicle: fmt.Sprint("bus ", vehicle), Line: fmt.Sprint(vehicle % 1000), Covers: 15,
					Passes: []experience.Pass{{AP: int32(vehicle % siteCount)}}, Figures: map[experience.Figure]float32{experience.PlayedSeconds: 15, experience.InRung(0): 15},
				})
			}
			sent, err := wire.CBOR.Marshal(&s)
			b.StartTimer()
			var received summary
			require.NoError(b, errors.Join(err, wire.CBOR.Unmarshal(sent, &received)))
			p.hear(&received, sites)
		}
	}
}
