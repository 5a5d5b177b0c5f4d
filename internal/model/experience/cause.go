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

// drainSeconds is how long before a stall its cause may have been met. It is about a player's buffer.
const drainSeconds = 30

// Blame gives an incident's cause by what the sites around it had at its time, and the site that had it, or NoAP.
// A site's fault is found within seconds, so call it some time after the incident has begun.
func (b *Board) Blame(d *Dated) (cause Cause, site int32) {
	gravest := func(upTo uint8, sites ...int32) bool {
		for _, ap := range sites {
			kind := b.faults.during(ap, d.From-drainSeconds, d.To)
			if full := b.faults.among(ap, noKind, d.From-drainSeconds, d.To); kind >= outageKinds && full < anyKind {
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
	case gravest(deadKinds, b.around(d.Place)...):
	case d.Cellular == Silent:
		return NoSignal, NoAP
	case gravest(anyKind, d.Last):
	case d.Cellular == Untold:
		return Unknown, NoAP
	case d.Cellular == Capped:
		return CapReached, NoAP
	default:
		return OutOfRange, NoAP
	}
	return cause, site
}

// around gives the sites at which a vehicle that is out of range may have been.
func (b *Board) around(p Place) []int32 {
	ways := b.Radios.ways
	if p.Next == NoAP {
		return []int32{ways.usual(p.Last), p.Last, p.Missed}
	}
	return []int32{p.Next, ways.between(p.Last, p.Next), p.Last, p.Missed}
}
