package withheld

import (
	"cmp"
	"slices"
)

// pageEntries keeps a part small enough to go with a refusal, at one signature for a few kB.
const pageEntries = 128

// A Part is what the origin signs: the entries that changed after one revision, and up to another. A run of parts leads
// from one version of the list to a later one, and nobody who passes it on can leave an entry out. A run from
// revision 0 is the whole list.
type Part struct {
	From int64   `cbor:"1,keyasint,omitempty"`
	To   Version `cbor:"2,keyasint"`
	// End is the revision at which its run ends, if that is a later one. The part lacks the entries that have changed again
	// by then, so it is whole only with parts that get as far.
	End     int64   `cbor:"3,keyasint,omitempty"`
	Entries []Entry `cbor:"4,keyasint,omitempty"`
	// Oldest is the Keys.Oldest of the node that signed it.
	Oldest int `cbor:"5,keyasint,omitempty"`
	// IsExtract marks a part of no run, with one revocation that the whole list may have dropped. Only a later entry or the
	// retirement of its key ends it. No later one leaves the list before that.
	IsExtract bool `cbor:"6,keyasint,omitempty"`
	// History has the epochs from that of From to that of To.
	History History `cbor:"7,keyasint,omitempty"`

	// Signer is the generation of the key that signed it, and Signed the part as it travels. Whoever checks the signature
	// sets both. They are zero for what a device has on its own word.
	Signer int    `cbor:"-"`
	Signed []byte `cbor:"-"`
}

// Keys says how far the cluster's keys have been rotated, by the generations that sign now and that are still accepted.
type Keys struct{ InUse, Oldest int }

// Start gives the revision after which a list must be told to a device that has some version: 0 for the whole list.
// It reports false if the device lacks nothing.
func Start(list, has Version) (after int64, lacks bool) {
	switch relation := list.Compare(has, nil); {
	case relation == Foreign || has.Era < list.Era:
		return 0, true
	case relation == Behind:
		return has.Revision, true
	}
	return 0, false
}

// Run cuts the entries that changed after a revision into parts. It takes over the slice.
func Run(after int64, to Version, history History, entries []Entry, keys Keys) (run []*Part) {
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Track, b.Track), cmp.Compare(a.Subject, b.Subject))
	})
	for {
		n := min(len(entries), pageEntries)
		for n < len(entries) && entries[n].Revision == entries[n-1].Revision {
			n++
		}
		p := &Part{From: after, To: to, Entries: entries[:n:n], Oldest: keys.Oldest}
		if n < len(entries) {
			p.End, p.To.Revision = to.Revision, entries[n-1].Revision
		}
		p.History, p.To.Epoch = history.between(after, p.To.Revision), history.At(p.To.Revision)
		run = append(run, p)
		if n == len(entries) {
			return run
		}
		after, entries = p.To.Revision, entries[n:]
	}
}

// Extract gives the part that proves one revocation to a device at any version.
func Extract(of Version, e Entry, keys Keys) *Part {
	return &Part{From: of.Revision, To: of, History: History{{Epoch: of.Epoch, From: of.Revision}}, Entries: []Entry{e}, Oldest: keys.Oldest, IsExtract: true}
}

func (p *Part) isRetired(oldest int) bool { return p.Signed != nil && p.Signer < oldest }

// follows reports whether a part adds to a version, and leaves no gap.
func (p *Part) follows(has Version) bool {
	return p.To.Era == has.Era && p.From <= has.Revision && has.Revision < p.To.Revision
}

// runsOf gives the first of some parts with those that follow on from it, up to the last that ends a run.
func runsOf(parts []*Part) []*Part {
	end, needed := 0, int64(0)
	for i, p := range parts {
		if i > 0 && !p.follows(parts[i-1].To) {
			break
		}
		needed = max(needed, p.End)
		if p.To.Revision >= needed {
			end = i + 1
		}
	}
	return parts[:end]
}
