package scenario

import (
	"errors"
	"fmt"
	"math"
)

// Rungs counts each title's renditions, the last resort too.
func (p *Physics) Rungs() int {
	if p.LastResort > 0 {
		return len(p.Ladder) + 1
	}
	return max(len(p.Ladder), 1)
}

// IsLastResort reports whether a rendition is the one below the ladder.
func (p *Physics) IsLastResort(rung int) bool { return p.LastResort > 0 && rung == len(p.Ladder) }

// RungShare gives a rendition's size, as a share of the full one's.
func (p *Physics) RungShare(rung int) float64 {
	switch {
	case rung == 0:
		return 1
	case p.IsLastResort(rung):
		return p.LastResort
	}
	return p.Ladder[rung]
}

// CheckRendition reports a rendition that the ladder doesn't have.
func (p *Physics) CheckRendition(rung int) error {
	if rung < 0 || rung >= p.Rungs() {
		return fmt.Errorf("there is no rendition %d: the scenario's ladder has 0 to %d", rung, p.Rungs()-1)
	}
	return nil
}

// RungBytes gives the size of a chunk in a rendition. Rendition 0 is the full one.
func (p *Physics) RungBytes(rung int) int64 {
	return int64(math.Ceil(float64(p.ChunkBytes) * p.RungShare(rung)))
}

// LastResortBytes gives the size of a chunk in the last resort, or 0 without one.
func (p *Physics) LastResortBytes() int64 {
	return int64(math.Ceil(float64(p.ChunkBytes) * p.LastResort))
}

func (p *Physics) checkLadder() error {
	if len(p.Ladder) > MaxRungs {
		return fmt.Errorf("ladder has %d renditions, and may have %d", len(p.Ladder), MaxRungs)
	}
	for rung, share := range p.Ladder {
		if rung == 0 && share != 1 {
			return fmt.Errorf("ladder begins with %v, and must begin with 1, the full rendition", share)
		}
		if rung > 0 && !(share > 0 && share < p.Ladder[rung-1]) {
			return fmt.Errorf("ladder has %v after %v, and its shares must fall and stay above 0", share, p.Ladder[rung-1])
		}
	}
	return p.checkLastResort()
}

func (p *Physics) checkLastResort() error {
	switch rungs := len(p.Ladder); {
	case p.LastResort == 0:
	case rungs < 2:
		return errors.New("last_resort needs a ladder of two renditions or more above it")
	case rungs == MaxRungs:
		return fmt.Errorf("ladder has %d renditions, and may have %d beside last_resort", rungs, MaxRungs-1)
	case !(p.LastResort > 0 && p.LastResort < p.Ladder[rungs-1]):
		return fmt.Errorf("last_resort is %v, and must be above 0 and below the ladder's smallest share, %v", p.LastResort, p.Ladder[rungs-1])
	}
	return nil
}
