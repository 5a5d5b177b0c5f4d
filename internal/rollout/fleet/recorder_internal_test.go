package fleet

import (
	"fmt"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/model/experience"
)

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
