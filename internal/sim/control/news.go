package control

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// The sizes of what the origin sends, in bytes, for a fleet of thousands. Shares and tables count as
// they are encoded. Making every order's feeds would take longer than the rest of a run.
const (
	// orderBytes is an order without its shares: the signed record, and some digests.
	orderBytes = 310
	feedsBytes = 12
	// peerBytes is a name and an address in the directory.
	peerBytes = 28
)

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
	var has []placement.Digest
	for _, share := range []*placement.Share{a.active, a.pending, a.ahead} {
		if share != nil && !a.damaged { // A wiped disk has lost them.
			has = append(has, share.Digest(), share.Table().Digest())
		}
	}
	a.unread += orderBytes
	for _, share := range ordered(s, a.index) {
		if !slices.Contains(has, share.Digest()) {
			a.unread += partBytes(share)
			a.readDirectory()
		}
		table := share.Table()
		if !slices.Contains(has, table.Digest()) {
			a.unread += a.plane.tables.bytes(table)
			has = append(has, table.Digest())
		}
	}
}

// ordered gives the shares in an access point's order.
func ordered(s *rollout.Snapshot, ap int32) []*placement.Share {
	shares := []*placement.Share{s.Active.Share(ap), s.Newest().Ahead(ap)}
	if s.Pending != nil && s.Pending.Requires(ap) {
		shares = append(shares, s.Pending.Share(ap))
	}
	return slices.DeleteFunc(shares, func(share *placement.Share) bool { return share == nil })
}

func partBytes(share *placement.Share) int {
	return len(share.Encode()) + feedsBytes*len(share.Reach())
}

// readDirectory counts all its pages once, since a share's feeds are all over the city.
func (a *accessPoint) readDirectory() {
	if !a.hasDirectory {
		a.unread += peerBytes * len(a.plane.aps)
		a.hasDirectory = true
	}
}

// tableSizes compresses each track table once. It is safe for concurrent use.
type tableSizes struct{ byDigest sync.Map }

func (t *tableSizes) bytes(table *placement.Table) int {
	compress := func() int { return len(zstd.EncodeTo(nil, table.Encode())) }
	size, _ := t.byDigest.LoadOrStore(table.Digest(), sync.OnceValue(compress))
	return size.(func() int)()
}
