package guide

import (
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
)

// mostDensities covers four times the reference catalogue. That is 20 MB for films, and 270 for the longest titles.
const mostDensities = 1 << 15

// Densities keeps each title's Answer.Density, for one placement. After an activation every tablet asks for that,
// and it is a third of the work. The zero value is ready, and it is safe for concurrent use.
type Densities struct {
	mu    sync.Mutex
	known map[ladder][]uint8
}

type ladder struct {
	tracks [MaxTracks]chunk.TrackID
	rungs  int
	count  int32
}

// of gives what sample gave for the first such Ask. Nil Densities keep nothing.
func (d *Densities) of(ask *Ask, sample func() []uint8) []uint8 {
	if d == nil {
		return sample()
	}
	key := ladder{rungs: len(ask.Tracks), count: ask.Count}
	copy(key.tracks[:], ask.Tracks)
	d.mu.Lock()
	density, found := d.known[key]
	d.mu.Unlock()
	if found {
		return density
	}
	density = sample()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.known == nil || len(d.known) == mostDensities {
		d.known = map[ladder][]uint8{}
	}
	d.known[key] = density
	return density
}
