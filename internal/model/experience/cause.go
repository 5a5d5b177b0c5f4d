package experience

// A Cause is what an incident is put down to: a site's Fault, or one of those below.
type Cause string

// The causes that are no site's.
const (
	ShutOut    Cause = "shut-out"     // the tablet's credential was refused
	NoSignal   Cause = "no-signal"    // no site was in range, and nothing came over cellular
	CapReached Cause = "capped"       // no site was in range, and the month's cellular was spent
	OutOfRange Cause = "out-of-range" // no site was in range, and cellular was too slow, or there was none
	Unknown    Cause = "unknown"
)

// DrainSeconds is how long before a stall its cause may have been met. It is about a player's buffer.
const DrainSeconds = 30

// Blame gives an incident's cause by what the sites around it had at its time, and the site that had it, or NoAP.
// A site's fault is found within seconds, so call it some time after the incident has begun.
func (b *Board) Blame(d *Dated) (cause Cause, site int32) {
	gravest := func(upTo uint8, sites ...int32) bool {
		for _, ap := range sites {
			kind := b.faults.during(ap, d.From-DrainSeconds, d.To)
			if full := b.faults.among(ap, noKind, d.From-DrainSeconds, d.To); kind >= outageKinds && full < anyKind {
				kind = full // That says why it was late.
			}
			if kind < upTo {
				upTo, cause, site = kind, Cause(kinds[kind].fault), ap
			}
		}
		return cause != ""
	}
	switch {
	case d.ShutOut:
		return ShutOut, NoAP
	case d.InRange && (gravest(anyKind, d.Last) || gravest(deadKinds, d.Missed)):
	case d.InRange:
		return Unknown, NoAP
	case gravest(deadKinds, b.Heading(d.Place), b.Radios.ways.between(d.Last, d.Next), d.Last, d.Missed):
	case d.Cellular == Silent:
		return NoSignal, NoAP
	case !d.IsFar && gravest(anyKind, d.Last):
	case d.Cellular == Untold:
		return Unknown, NoAP
	case d.Cellular == Capped:
		return CapReached, NoAP
	default:
		return OutOfRange, NoAP
	}
	return cause, site
}

// Heading gives the site that a vehicle joined next or, if it has not said, the one that most do. It may give NoAP.
func (b *Board) Heading(p Place) int32 {
	if p.Next == NoAP {
		return b.Radios.ways.usual(p.Last)
	}
	return p.Next
}
