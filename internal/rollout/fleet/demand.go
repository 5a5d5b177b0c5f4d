package fleet

import (
	"slices"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/placement"
)

// countVisits takes a node's visits, and gives the hot tracks. It needs t.mu.
func (t *term) countVisits(visits []siteVisit) []demand.Hot {
	for _, v := range visits {
		if t.catalogue.tracks[v.Track].title != nil {
			t.visits.Visit(v.AP, v.Track)
		}
	}
	var table *placement.Table
	active := t.leader.Snapshot().Active
	if active != nil {
		table = active.Table
	}
	return t.visits.Hot(now(), table, t.outline)
}

// outline is zero for a track that has just left the catalogue. It needs t.mu.
func (t *term) outline(id chunk.TrackID) demand.Outline {
	ref := t.catalogue.tracks[id]
	if ref.title == nil {
		return demand.Outline{}
	}
	track := ref.title.Tracks[ref.position]
	smaller := func(other origin.Track) bool { return other.Largest == track.Largest && other.Bytes < track.Bytes }
	return demand.Outline{
		Count: track.Count, Seconds: float32(track.Seconds), Ladder: slices.ContainsFunc(ref.title.Tracks, smaller),
		ViewSeconds: float32(t.node.guides.viewSeconds()),
	}
}

// hotNews gives the hot tracks, or nil if the agent has been sent them.
func (s *stream) hotNews() *[]demand.Hot {
	hot := s.hub.node.hot.Load()
	if hot == nil || s.sentHot != nil && slices.Equal(*s.sentHot, *hot) {
		return nil
	}
	s.sentHot = hot
	return hot
}
