package control

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// peerBytes is a name and an address in the directory.
const peerBytes = 28

// inbox counts what an access point is sent.
type inbox struct {
	unread       int
	hasDirectory bool
}

// News gives the bytes of the orders, tables and directory pages since the last call.
func (p *Plane) News(ap int32) int {
	a := &p.aps[ap]
	bytes := a.unread
	a.unread = 0
	return bytes
}

// receive counts the order that brings the access point up to a state, and the tables that it names.
func (a *accessPoint) receive(s *rollout.Snapshot) {
	if a.seq == s.State.Seq && !a.damaged {
		return
	}
	has := duty.Report{TakesPatches: true}
	tables := []placement.Digest{{}}
	if !a.damaged { // A wiped disk has lost them.
		has = a.report()
		for _, share := range []*placement.Share{a.active, a.pending, a.ahead} {
			if share != nil {
				tables = append(tables, share.Table().Digest())
			}
		}
	}
	order := a.plane.tables.Order(s, a.index, &has, a.plane.usualFeeds)
	encoded, _ := cbor.Marshal(order) // Such plain data always encodes.
	a.unread += len(encoded)
	for _, part := range []duty.Part{order.Pending, order.Active, order.Ahead} {
		if part.Patch == nil {
			continue
		}
		a.readDirectory()
		digest, _ := placement.TableOf(part.Patch.Share) // It was just made.
		if !slices.Contains(tables, digest) {
			a.unread += len(a.plane.tables.Table(s, digest, tables))
			tables = append(tables, digest)
		}
	}
}

// usualFeeds take about as many bytes as the real ones, which would take longer to find than the rest of a run.
func (p *Plane) usualFeeds(*rollout.Layout, int32, *placement.Share, int32) duty.Feeds {
	peer := int32(len(p.aps) / 2)
	return duty.Feeds{From: [...]int32{peer, peer, peer}}
}

// readDirectory counts all its pages once, since a share's feeds are all over the city.
func (a *accessPoint) readDirectory() {
	if !a.hasDirectory {
		a.unread += peerBytes * len(a.plane.aps)
		a.hasDirectory = true
	}
}
