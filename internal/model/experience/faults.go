package experience

import (
	"cmp"
	"slices"
)

// The faults that the origin finds by itself.
const (
	Down Fault = "down"
	Away Fault = "away" // down, as was announced
	Late Fault = "late" // many of its requests are not met in time
	// A full link is usual in the rush, so it makes no suspect. It is the cause of an incident there all the same.
	BackhaulFull Fault = "backhaul-full"
	RadioFull    Fault = "radio-full"
)

// kinds lists the faults, the gravest first, each with the time for which it may have been there before it was found.
var kinds = [...]struct {
	fault      Fault
	unnoticedS float64
}{{Down, 15}, {Away, 15}, {Quiet, WindowSeconds}, {Slow, WindowSeconds}, {Late, 60}, {BackhaulFull, 30}, {RadioFull, 30}}

// The kinds before deadKinds serve nobody, those before outageKinds are outages, and those before noKind make a suspect.
const deadKinds, outageKinds, noKind, anyKind = 3, 4, 5, uint8(len(kinds))

// A spell is kept for faultMemory seconds, which outlasts a tunnel, unless its site has had mostSpells since.
const faultMemory, mostSpells = 3600, 32

// A spell is an unbroken time for which a site had one kind of fault.
type spell struct {
	from, to float64
	kind     uint8
	lasts    bool
	// recalled marks one that an earlier leader has seen.
	recalled bool
}

// faults has each site's spells.
type faults map[int32][]spell

// during gives the gravest kind that a site had at any moment between two times, or anyKind.
func (f faults) during(ap int32, from, to float64) uint8 { return f.among(ap, 0, from, to) }

// among leaves out the kinds that are graver than one.
func (f faults) among(ap int32, gravest uint8, from, to float64) uint8 {
	found := anyKind
	for _, s := range f[ap] {
		if s.kind >= gravest && s.from-kinds[s.kind].unnoticedS <= to && (s.lasts || s.to >= from) {
			found = min(found, s.kind)
		}
	}
	return found
}

func (f faults) lasting(ap int32, kind uint8) *spell {
	at := slices.IndexFunc(f[ap], func(s spell) bool { return s.kind == kind && s.lasts })
	if at < 0 {
		return nil
	}
	return &f[ap][at]
}

// note takes all that a site has now.
func (f faults) note(now float64, ap int32, has ...Fault) {
	spells := slices.DeleteFunc(f[ap], func(s spell) bool { return !s.lasts && now > s.to+faultMemory })
	var goesOn [len(kinds)]bool
	for i := range spells {
		s := &spells[i]
		has := slices.Contains(has, kinds[s.kind].fault)
		wavers := has && s.kind >= outageKinds && now-s.to < kinds[s.kind].unnoticedS
		if s.lasts || wavers {
			s.to, s.lasts, goesOn[s.kind] = now, has, true
		}
	}
	for kind := range anyKind {
		if !goesOn[kind] && slices.Contains(has, kinds[kind].fault) {
			spells = append(spells, spell{from: now, to: now, kind: kind, lasts: true})
		}
	}
	for len(spells) > mostSpells {
		oldest := slices.IndexFunc(spells, func(s spell) bool { return !s.lasts })
		spells = slices.Delete(spells, oldest, oldest+1)
	}
	if len(spells) == 0 {
		delete(f, ap)
	} else {
		f[ap] = spells
	}
}

// A Finding is what the origin sees of a site.
type Finding struct {
	// Fault is Down, Away, Late or none, and Full is BackhaulFull, RadioFull or none.
	Fault, Full Fault
}

// NoteFaults takes each site's finding as of now, and adds what is known of its radio. Call it every few seconds.
func (b *Board) NoteFaults(now float64, found []Finding) {
	for ap, finding := range found {
		b.NoteFault(now, int32(ap), finding)
	}
}

// NoteFault is NoteFaults for one site.
func (b *Board) NoteFault(now float64, ap int32, finding Finding) {
	fault := finding.Fault
	if fault == Down || fault == Away {
		b.Radios.Excuse(ap)
	} else {
		fault = cmp.Or(b.Radios.Fault(ap), fault)
	}
	if fault != "" || finding.Full != "" || b.faults[ap] != nil {
		b.faults.note(now, ap, fault, finding.Full)
	}
}

// An Outage is a time for which a site was down or away, or its radio quiet or slow.
type Outage struct {
	AP       int32
	Fault    Fault
	From, To float64
	// Lasts says that it had not ended by To.
	Lasts bool
}

// Outages gives those that have ended since a time, or not yet.
func (b *Board) Outages(since, now float64) (outages []Outage) {
	for ap, spells := range b.faults {
		for _, s := range spells {
			if s.lasts {
				s.to = now
			}
			if s.kind < outageKinds && s.to >= since && !s.recalled {
				outages = append(outages, Outage{ap, kinds[s.kind].fault, s.from, s.to, s.lasts})
			}
		}
	}
	return outages
}

// Recall takes an outage that an earlier leader has seen, for the reports that come late.
func (b *Board) Recall(o Outage) {
	for kind := range uint8(outageKinds) {
		if kinds[kind].fault == o.Fault {
			b.faults[o.AP] = append(b.faults[o.AP], spell{from: o.From, to: o.To, kind: kind, recalled: true})
		}
	}
}
