package control

import (
	"math"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/demand"
	"velmora.example/roadside.git/internal/plan"
)

// Visited counts a tablet that has come to an access point while it plays a track.
func (p *Plane) Visited(ap int32, track chunk.TrackID) {
	p.aps[ap].visits = append(p.aps[ap].visits, track)
}

// versionOf names a track's title version, as a track table does.
func (p *Plane) versionOf(track chunk.TrackID) uint64 {
	return uint64(int(track-1) / p.City.Rungs())
}

// countVisits takes in the last step's visits at the access points that can report them.
func (p *Plane) countVisits() {
	for i := range p.aps {
		a := &p.aps[i]
		for _, track := range a.visits {
			if a.connected() {
				p.census.Visit(p.now, a.index, p.versionOf(track))
			}
		}
		a.visits = a.visits[:0]
	}
	p.watching = p.census.Shares(p.now)
}

// surging reports whether the origin has a surge to follow, which it looks for once in a window.
func (p *Plane) surging() bool {
	return math.Mod(p.now, demand.WindowSeconds) < p.Step && plan.Surging(p.First.Table, p.watching)
}
