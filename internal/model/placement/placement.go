// Package placement says which chunks go where. It is pure data, and its stored formats.
//
// A placement is no list of copies. Its Table gives each chunk a lane and a level (a rounded
// value), and each access point's Share gives a cut-off for some lanes: it holds the chunks of
// that lane whose level reaches the cut-off. Tables and shares never change once they are made.
package placement

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Map answers which chunks are where.
type Map interface {
	// Held overwrites into, which must have room for the track, with the chunks of the track that
	// the access point holds. It is safe for concurrent use.
	Held(ap int32, track *chunk.Track, into chunk.Set)
}

// Number orders placements. A restore from backup starts a higher era. The zero Number is none.
type Number struct {
	Era    uint32 `json:"era"`
	Serial uint64 `json:"serial"`
}

// Compare gives -1, 0 or 1 as n is older than, the same as or newer than m.
func (n Number) Compare(m Number) int {
	return cmp.Or(cmp.Compare(n.Era, m.Era), cmp.Compare(n.Serial, m.Serial))
}

// Less reports whether n is older than m.
func (n Number) Less(m Number) bool { return n.Compare(m) < 0 }

// IsZero reports whether n names no placement.
func (n Number) IsZero() bool { return n == Number{} }

// Next gives the number after n in its era.
func (n Number) Next() Number { return Number{n.Era, n.Serial + 1} }

func (n Number) String() string { return fmt.Sprintf("%d.%d", n.Era, n.Serial) }

// Digest is the SHA-256 of an encoded table, share or placement.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Placement is a share for each access point. The planner leaves Number and Base zero. Once they
// are set and the placement is in use, change only a Clone.
type Placement struct {
	Number Number
	// Base is the placement that was active when this one was planned.
	Base  Number
	Table *Table

	// Shares, Unconfirmed and Planned have one entry for each access point.
	Shares []*Share
	// Unconfirmed marks unreachable access points. Such a one keeps its last share, which may be
	// on an older table. It may serve it, but the copies are neither required nor counted.
	Unconfirmed []bool
	// Planned holds the shares of the last plan that was not a repair, on Table. They fix the
	// target copy counts.
	Planned []*Share
	// Extra says how many thousandths of the planned copies, early bands aside, are beyond their
	// targets. They use the disks' reserve until a repair needs it.
	Extra uint16
}

// Lean reports whether planned copies may have made way for a repair, so that an access point which
// holds a little less than was planned is not to fetch the rest.
func (p *Placement) Lean() bool {
	for ap, unconfirmed := range p.Unconfirmed {
		if unconfirmed && len(p.Planned[ap].cuts) > 0 {
			return true
		}
	}
	return false
}

// EarlyS is where the early bands end, in seconds of playing time.
const EarlyS = 60

// Target gives the target copy count of a lane's chunks, from their count in Planned. Lanes take
// turns in rounding up, so that small counts too leave their part of the reserve.
func (p *Placement) Target(lane int32, planned int) int {
	if p.Table.isEarly(lane) {
		return planned
	}
	return (planned*(1000-int(p.Extra)) + int(lane)*617%1000) / 1000
}

// New returns a placement whose shares are all confirmed and as planned.
func New(table *Table, shares []*Share) *Placement {
	return &Placement{Table: table, Shares: shares, Unconfirmed: make([]bool, len(shares)), Planned: slices.Clone(shares)}
}

// Clone returns a copy whose fields and slices may be changed. It shares the tables and shares.
func (p *Placement) Clone() *Placement {
	q := *p
	q.Shares, q.Unconfirmed, q.Planned = slices.Clone(p.Shares), slices.Clone(p.Unconfirmed), slices.Clone(p.Planned)
	return &q
}

// Grow gives confirmed, empty shares to those of so many access points that joined after the plan was made.
func (p *Placement) Grow(aps int) {
	for len(p.Shares) < aps {
		p.Shares, p.Planned = append(p.Shares, p.Table.Empty()), append(p.Planned, p.Table.Empty())
		p.Unconfirmed = append(p.Unconfirmed, false)
	}
}

// Share gives an access point's share, which is empty if it joined after the plan was made.
func (p *Placement) Share(ap int32) *Share {
	if ap < 0 || int(ap) >= len(p.Shares) {
		return p.Table.Empty()
	}
	return p.Shares[ap]
}

// Requires reports whether the access point must hold its share before the placement is activated.
func (p *Placement) Requires(ap int32) bool {
	return ap >= 0 && int(ap) < len(p.Shares) && !p.Unconfirmed[ap]
}

// Held implements Map for the required copies, so it gives none for an unconfirmed access point.
func (p *Placement) Held(ap int32, track *chunk.Track, into chunk.Set) {
	if !p.Requires(ap) {
		clear(into)
		return
	}
	p.Shares[ap].Held(track.ID, into)
}
