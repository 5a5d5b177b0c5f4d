package meter

import (
	"slices"

	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// mostKept is a quarter of an hour's reports. Earlier ones are left to the access points that have them.
	mostKept = 64
	// mostTakers is how many different access points may take a report before the tablet leaves it to them.
	mostTakers = 3
)

// A whereabouts is where a report is, beside the outbox.
type whereabouts uint8

const (
	untaken whereabouts = iota
	// astray is one that somebody has taken, who can't be asked about it any more.
	astray
	underWay
	taken
)

// An outbox keeps each report until the leader has it, so that it outlasts an access point or a node that dies.
type outbox struct{ reports []*keptReport }

type keptReport struct {
	experience.Report
	is whereabouts
	// takers are the access points that have taken it, each once. The origin is none, since it asks for it again.
	takers []int32
	// wasTaken counts the origin too.
	wasTaken bool
}

func (o *outbox) add(report *keptReport) {
	if len(o.reports) >= mostKept {
		if oldest := slices.IndexFunc(o.reports, func(k *keptReport) bool { return k.wasTaken }); oldest >= 0 {
			o.reports = slices.Delete(o.reports, oldest, oldest+1)
		}
	}
	o.reports = append(o.reports, report)
}

// hasRoom counts the place of one that somebody has taken.
func (o *outbox) hasRoom() bool {
	return len(o.reports) < mostKept || o.find(func(k *keptReport) bool { return k.wasTaken }) != nil
}

func (o *outbox) find(is func(*keptReport) bool) *keptReport {
	if at := slices.IndexFunc(o.reports, is); at >= 0 {
		return o.reports[at]
	}
	return nil
}

func (o *outbox) first(is whereabouts) *keptReport {
	return o.find(func(k *keptReport) bool { return k.is == is })
}

func (o *outbox) has(is func(*experience.Report) bool) bool {
	return o.find(func(k *keptReport) bool { return is(&k.Report) }) != nil
}

// send gives a copy of the next that is to go, or nil.
func (o *outbox) send(now float64) *experience.Report {
	for _, is := range []whereabouts{untaken, astray} {
		if k := o.first(is); k != nil {
			k.is = underWay
			k.Depart(now)
			return new(k.Report)
		}
	}
	return nil
}

func (k *keptReport) noteTaken(ap int32) {
	k.is, k.wasTaken = taken, true
	if ap != experience.NoAP && !slices.Contains(k.takers, ap) {
		k.takers = append(k.takers, ap)
	}
}

func (k *keptReport) putBack() {
	k.is = untaken
	if k.wasTaken {
		k.is = astray
	}
}

// PutBack takes a report that may not have arrived, or nil. It is sent again as it is.
func (r *Reporter) PutBack(report *experience.Report) {
	r.Answered(experience.NoAP, report, nil, &experience.Custody{})
}

// Awaited gives the IDs to ask an access point about.
func (r *Reporter) Awaited() (ids []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range r.outbox.reports {
		if k.is == taken {
			ids = append(ids, k.ID)
		}
	}
	return ids
}

// Answered takes the answer to a report, which may be nil, and to a question about others. With none, the report has arrived.
// ap is NoAP for the origin.
func (r *Reporter) Answered(ap int32, report *experience.Report, awaited []uint64, answer *experience.Custody) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outbox.reports = slices.DeleteFunc(r.outbox.reports, func(k *keptReport) bool {
		wasSent := report != nil && k.ID == report.ID
		switch {
		case answer == nil && wasSent, answer != nil && slices.Contains(answer.Counted, k.ID):
			return true
		case answer != nil && slices.Contains(answer.Waiting, k.ID):
			if wasSent {
				k.noteTaken(ap)
			}
		case wasSent, k.is == taken && slices.Contains(awaited, k.ID):
			k.putBack()
		}
		return len(k.takers) >= mostTakers
	})
}

// GiveUpOnSites has those that have been taken, and not confirmed, sent again.
func (r *Reporter) GiveUpOnSites() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range r.outbox.reports {
		if k.is == taken {
			k.is = astray
		}
	}
}
