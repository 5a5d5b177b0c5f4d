package scenario

import (
	"fmt"
	"math"
)

// Payload is the part of a link's rate that is left after the packets' headers: a full-size frame
// of 1,514 bytes carries 1,448 of TCP's.
const Payload = 1448.0 / 1514

// Limits on the lists of city.json.
const (
	maxProfile = 1000
	// MaxRungs is the most renditions that a ladder may have.
	MaxRungs = 8
)

// Signal gives the contact's best share of the radio's rate.
func (c Contact) Signal() float64 { return 1 - float64(c.Fade) }

// Cellular gives the share of the cellular rate that holds from this contact until the next.
func (c Contact) Cellular() float64 { return 1 - float64(c.CellularFade) }

// RadioShare gives the share of its rate that the radio has at a moment of a contact, and the time
// at which that next changes.
func (p *Physics) RadioShare(c Contact, at float64) (share, until float64) {
	parts := len(p.RadioProfile)
	if parts == 0 {
		return c.Signal(), math.Inf(1)
	}
	// A moment on the border of two parts belongs to the later one, however it was rounded.
	const nudge = 1e-6
	length := float64(c.Leave-c.Enter) / float64(parts)
	part := (at + nudge - float64(c.Enter)) / length
	if !(part < float64(parts-1)) {
		return c.Signal() * p.RadioProfile[parts-1], math.Inf(1)
	}
	index := max(int(part), 0)
	return c.Signal() * p.RadioProfile[index], float64(c.Enter) + float64(index+1)*length
}

// MeanProfile gives the radio's mean share of its rate over a contact with full signal.
func (p *Physics) MeanProfile() float64 {
	if len(p.RadioProfile) == 0 {
		return 1
	}
	sum := 0.0
	for _, share := range p.RadioProfile {
		sum += share
	}
	return sum / float64(len(p.RadioProfile))
}

func (p *Physics) checkProfile() error {
	if len(p.RadioProfile) > maxProfile {
		return fmt.Errorf("radio_profile has %d parts, and may have %d", len(p.RadioProfile), maxProfile)
	}
	for _, share := range p.RadioProfile {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("radio_profile has %v, and its shares must be from 0 to 1", share)
		}
	}
	return nil
}
