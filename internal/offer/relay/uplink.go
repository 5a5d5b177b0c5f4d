package relay

import "velmora.example/roadside.git/internal/scenario"

const (
	// A burst that gets asConfigured of the backhaul's rate shows an uplink that is as fast. Timing is no finer than that.
	asConfigured = 0.8
	// ackShare is the part of a download's rate that its acknowledgements take of the uplink.
	ackShare = 0.02
)

// An Uplink is what an access point knows of its own. Rates are in bytes a second.
type Uplink struct {
	configured float64
	// latest and earlier are the last two measurements, or 0. Other traffic can only lower one, so the higher holds.
	latest, earlier float64
}

// NewUplink returns one that is taken to be as fast as the backhaul is configured.
func NewUplink(configured float64) Uplink { return Uplink{configured: configured} }

// Configured gives the backhaul's rate.
func (u Uplink) Configured() float64 { return u.configured }

// Measured takes a burst's rate, and reports whether another should soon check it.
func (u *Uplink) Measured(rate float64) (inDoubt bool) {
	before := u.Rate()
	u.earlier, u.latest = u.latest, min(rate, u.configured)
	return u.spare(u.latest) < asConfigured*before
}

// Rate gives the pace of all uploads together.
func (u Uplink) Rate() float64 {
	if u.latest == 0 {
		return u.configured
	}
	return u.spare(max(u.latest, u.earlier))
}

// spare leaves a thin uplink room for the acknowledgements of a full downlink.
func (u Uplink) spare(measured float64) float64 {
	if measured >= asConfigured*u.configured {
		return scenario.Payload * u.configured
	}
	return max(measured-ackShare*u.configured, measured/2)
}
