package agent

import (
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
)

// A Follower is a Station that has tablets and spare space, and so takes part in following demand.
type Follower interface {
	// TakeVisits gives the track of each tablet that has come since the last call, fleetapi.MaxObserved at most.
	TakeVisits() []chunk.TrackID
	// SetHot replaces the tracks to prefetch.
	SetHot(hot []demand.Hot)
}

func (a *Agent) addVisits(beat *fleetapi.Beat) {
	follower, ok := a.config.Station.(Follower)
	if ok {
		beat.Visits = follower.TakeVisits()
	}
}

func (a *Agent) passOnHot(news *fleetapi.News) {
	follower, ok := a.config.Station.(Follower)
	if ok && news.Hot != nil {
		follower.SetHot(*news.Hot)
	}
}
