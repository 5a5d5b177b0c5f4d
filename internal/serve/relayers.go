package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// rememberedTracks is about an hour of a busy site's. A longer memory would spare the disk less.
const rememberedTracks = 1024

// Relayers remembers for whom each track was lately relayed. Its zero value is ready for use.
type Relayers struct {
	// newer replaces older once it is full.
	newer, older map[chunk.TrackID]relayer
}

type relayer struct {
	tablet  Tablet
	several bool
}

// Alone notes the tablets that wait for a pull, and reports whether one viewer alone has had the track
// relayed here. Its chunks are then seldom asked for again. A staged chunk has no tablet yet, and must last.
func (r *Relayers) Alone(track chunk.TrackID, waiting []Tablet) bool {
	if len(waiting) == 0 {
		return false
	}
	last, known := r.newer[track]
	if !known {
		last, known = r.older[track]
	}
	if !known {
		last.tablet = waiting[0]
	}
	last.several = last.several || slices.ContainsFunc(waiting, func(t Tablet) bool { return t != last.tablet })
	if r.newer == nil || len(r.newer) >= rememberedTracks/2 {
		r.older, r.newer = r.newer, map[chunk.TrackID]relayer{}
	}
	r.newer[track] = last
	return !last.several
}
