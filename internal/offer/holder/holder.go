// Package holder decides, for one access point, which copies to fill and from whom, when it is
// ready, when it switches, what it offers and what it collects. It has no I/O and no clock.
//
// The caller holds one lock around all calls, and has these duties:
//   - Pass on each Order from the origin, with the lists of the shares that Lacks gives.
//   - Do each Work on the disk, one at a time, and then call Done.
//   - Fetch each Fill, a few at a time. Call Stored once the chunk is verified and synced, and
//     Failed otherwise, and then Cramped if the disk was full, or Denied if the origin said no.
//     If the origin lacks its whole track, call only Unknown.
//   - Call Lost for a stored chunk that fails its hash. Ask for Work after Lost, Found and Cramped.
//   - Send the Report after each Done, when the last fill ends, and every HeartbeatSeconds.
//
// A Holder acts only on what the disk has synced, so a crash at any point loses nothing that it
// has offered or reported.
package holder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// deleteBatch bounds how long a switch can wait behind collecting.
const deleteBatch = 2048

// Config describes an access point and its disk.
type Config struct {
	AP int32
	// Incarnation is the disk's.
	Incarnation uint64
	// Capacity is the whole of the disk's quota. Spare space gives way to filling.
	Capacity int64
	History  history.Sink
	// HashOf gives a stored chunk's hash from memory, or zeros. It is called without the lock, and only if the origin has lost something.
	HashOf func(chunk.ID) [sha256.Size]byte
	// Helps reports whether a peer is worth asking for a fill while the origin could send it. If it is nil, all are.
	Helps func(ap int32) bool
}

// Holder is the state of one access point. It is not safe for concurrent use.
type Holder struct {
	Config
	have idSet
	// saved is on the disk, and is the only setting that is acted on. newest is the same or waits to
	// be saved, and saving is being written.
	saved, newest, saving *setting
	saveFailed            bool
	deleting              []chunk.ID
	ledger                ledger
	queue                 queue
	inventory             inventory
	// comparing and reviewing are those of the Work under way.
	comparing *Comparison
	reviewing *Review
	// reviewIsDue says that the queue and the surplus are behind the stored chunks or the margin. The ledger's sums never are.
	reviewIsDue bool
	// withholds says that the ledger has left out surplus chunks which could not be deleted.
	withholds bool
	// margin is the room that the ledger counts on and the disk has turned out not to have.
	margin int64

	asked    bool
	search   duty.Search
	verified func() (share, found []byte)
	filled   int64
	denied   bool
	cramped  bool
	// refused says that the last order was malformed, so the next is to have no patch.
	refused bool
}

// New returns the holder of a disk with the given saved state (empty for none) and stored chunks.
func New(cfg Config, saved []byte, stored iter.Seq[chunk.ID]) (*Holder, error) {
	s, err := decodeSetting(saved)
	if err != nil {
		return nil, fmt.Errorf("saved placement state: %w", err)
	}
	h := &Holder{Config: cfg, have: idSetOf(stored), saved: s, newest: s}
	h.inventory.enter(s.era())
	h.record(history.Event{Kind: history.Booted})
	h.recordChunks(history.Stored, h.have...)
	h.recordSwitch()
	h.review()
	return h, nil
}

// Lacks gives the encoded shares of an order whose lists the holder doesn't have.
func (h *Holder) Lacks(o *duty.Order) [][]byte {
	if !h.newest.seq.Less(o.Seq) {
		return nil
	}
	return h.newest.lacks(o)
}

// Tables names the tables of the shares that it has been given.
func (h *Holder) Tables() (digests []placement.Digest) {
	for _, l := range slices.Concat(h.saved.lists(), h.newest.lists()) {
		digests = append(digests, l.Table())
	}
	return digests
}

// Order takes an order whose record's signature the caller has checked. One that is out of date is
// ignored, and one that is malformed is an error.
func (h *Holder) Order(o *duty.Order, lists ...*placement.List) error {
	if o.Seq.Less(h.newest.seq) {
		return nil
	}
	h.asked, h.search = o.Ask, o.Search
	if !o.Ask {
		h.verified = nil
	}
	h.hear(o)
	if o.Seq == h.newest.seq {
		return nil
	}
	next, err := h.newest.apply(o, lists)
	if errors.Is(err, errLeftOut) {
		return nil // The next report gets a whole order.
	}
	h.refused = err != nil
	if err != nil {
		return err
	}
	h.newest = next
	return nil
}

// hear takes an order's word on the origin's losses. That needs no disk, so a full one can still be freed.
func (h *Holder) hear(o *duty.Order) {
	h.inventory.enter(max(o.Seq.Era, o.Record.Number.Era))
	before := h.inventory.list
	h.inventory.hear(o.Lost)
	if before != duty.NothingLost && h.inventory.list == duty.NothingLost && h.withholds {
		h.reviewIsDue = true
	}
}

// Contact takes the record that a tablet carries, whose signature the caller has checked, and the
// tablet's proof for this access point, if it has one. It reports whether the holder serves that
// number, or will once its Work is done. If not, and the record is the newer one, the tablet gets
// no placed copies.
func (h *Holder) Contact(r *placement.Record, proof placement.Proof) bool {
	if !h.newest.record.Number.Less(r.Number) {
		return h.newest.record.Number == r.Number
	}
	for tier, p := range h.newest.parts {
		if p.share != nil && (tier == pending && r.Placement == h.newest.pendingPlacement || r.Names(h.AP, p.digest(), proof)) {
			next := *h.newest
			next.record, next.parts[active] = *r, p
			h.newest = &next
			h.inventory.enter(next.era())
			return true
		}
	}
	return false
}

// Record gives the record of the placement that the holder serves. Its number is zero if none.
// It is a copy, since a request that waits with a pointer would keep that placement's lists in memory.
func (h *Holder) Record() placement.Record { return h.saved.record }

// Table names the track table of the share that is offered. It is zero if there is none.
func (h *Holder) Table() placement.Digest {
	share := h.saved.parts[active].share
	if share == nil {
		return placement.Digest{}
	}
	return share.Table()
}

// Offer gives the copies of a track that are offered under the number of Record.
func (h *Holder) Offer(track chunk.TrackID) chunk.Set {
	have, share := h.have.of(track), h.saved.parts[active].share
	if len(have) == 0 || share == nil {
		return nil
	}
	offer := make(chunk.Set, len(have))
	share.Held(track, offer)
	for i := range offer {
		offer[i] &= have[i]
	}
	return offer
}

// Offers reports whether a chunk is offered under the number of Record.
func (h *Holder) Offers(id chunk.ID) bool {
	share := h.saved.parts[active].share
	return share != nil && h.have.has(id) && share.Has(id)
}

// Has reports whether a chunk is stored, and so may be given to a peer.
func (h *Holder) Has(id chunk.ID) bool { return h.have.has(id) }

// Verified gives a function that lists the stored part of the pending share and of any search, if the origin has asked for that.
// Its first call takes as long as a Review, and needs no lock. Report makes that call if the caller hasn't.
func (h *Holder) Verified() (list func() (share, found []byte)) {
	share := h.saved.parts[pending].share
	if h.asked && h.verified == nil && h.saved == h.newest && share != nil {
		have, search := slices.Clone(h.have), h.search
		h.verified = sync.OnceValues(func() ([]byte, []byte) { return share.Restrict(have.has), search.Answer(have.of) })
	}
	if h.verified == nil {
		return func() ([]byte, []byte) { return nil, nil }
	}
	return h.verified
}

// Report gives the state to send to the origin. Idle is the caller's measure of the bytes a second
// that viewers leave of the downlink, over the last minute or so.
func (h *Holder) Report(idle int64) duty.Report {
	s := h.saved
	verified, found := h.Verified()()
	return duty.Report{
		Incarnation: h.Incarnation, Seq: s.seq, Serving: s.record.Number,
		Active: s.parts[active].digest(), Pending: s.parts[pending].digest(), Ahead: s.parts[ahead].digest(),
		ActiveMissing: h.ledger.missing[active], PendingMissing: h.ledger.missing[pending],
		Filled: h.filled, Capacity: h.Capacity, Idle: idle, Verified: verified, Found: found,
		Behind:       h.fillsAhead(),
		AheadMissing: h.ledger.missing[ahead],
		ActiveBytes:  h.ledger.activeBytes,
		Denied:       h.denied,
		Cramped:      h.cramped,
		TakesPatches: !h.refused,
		Inventory:    h.inventory.report(),
		Copies:       h.inventory.copiesToReport(h.AP, h.have),
	}
}

// Work gives the next step on the disk, if there is one and the last is done.
func (h *Holder) Work() (Work, bool) {
	switch {
	case h.reviewing != nil || h.deleting != nil || h.comparing != nil:
		return Work{}, false
	case h.inventory.waiting != nil:
		h.comparing = h.inventory.comparison(h.have, h.HashOf)
		return Work{Compare: h.comparing}, true
	// A save that failed may have been short of space, so collecting gets a turn.
	case h.newest != h.saved && (!h.saveFailed || !h.mayCollect()):
		h.saving = h.newest
		h.reviewing = h.reviewOf(h.saving)
		return Work{Save: h.saving.encode(), Review: h.reviewing}, true
	case h.reviewIsDue:
		h.reviewing = h.reviewOf(h.saved)
		return Work{Review: h.reviewing}, true
	}
	return h.collect()
}

// collect gives the only Work that deletes, and only what the inventory allows.
func (h *Holder) collect() (Work, bool) {
	surplus := h.inventory.deletable(h.ledger.surplus)
	h.withholds = h.withholds || len(surplus) < len(h.ledger.surplus)
	n := min(len(surplus), deleteBatch)
	h.ledger.surplus = surplus[n:]
	if n == 0 {
		return Work{}, false
	}
	h.deleting = surplus[:n:n]
	h.have.removeAll(h.deleting)
	h.recordChunks(history.Collected, h.deleting...)
	return Work{Delete: h.deleting}, true
}

func (h *Holder) mayCollect() bool { return h.reviewIsDue || len(h.ledger.surplus) > 0 }

// Done ends the last Work. If it failed, it is given again: the caller should wait a little first.
func (h *Holder) Done(err error) {
	saving, deleting, comparing := h.saving, h.deleting, h.comparing
	h.saving, h.deleting, h.comparing, h.saveFailed = nil, nil, nil, saving != nil && err != nil
	switch {
	case comparing != nil: // It needed no disk.
		if h.inventory.finish(comparing) && h.withholds {
			h.reviewIsDue = true
		}
	case saving == nil && h.reviewing != nil: // It needed no disk.
		h.review()
	case err != nil:
		h.reviewing = nil
		h.ledger.surplus = append(h.ledger.surplus, deleting...)
	case saving != nil:
		before := h.saved
		h.margin = h.marginUnder(saving)
		h.saved, h.verified, h.denied, h.cramped = saving, nil, false, false
		if before.record.Number != saving.record.Number {
			h.recordSwitch()
		}
		h.review()
	}
}

// NextFill gives a chunk to fetch. If there is none now, ask again after any other call, and at
// least every quarter of a second.
func (h *Holder) NextFill(now float64) (Fill, bool) {
	// Collecting makes the room, and must not race with storing the same chunk.
	if h.deleting != nil || h.mayCollect() {
		return Fill{}, false
	}
	f, tier, ok := h.queue.next(now, h.fits, h.Helps)
	f.Urgent = h.saved.isUrgent(tier)
	return f, ok
}

// Stored says that a fill's chunk is verified and synced.
func (h *Holder) Stored(f Fill) {
	h.queue.succeeded(f)
	if h.have.has(f.ID) {
		return
	}
	h.noteChange(change{[]chunk.ID{f.ID}, gained})
	h.have.add(f.ID)
	h.filled += f.Bytes
	h.recordChunks(history.Stored, f.ID)
	if h.ledger.count(h.saved, f.ID, gained) {
		h.recordVerified()
	}
}

// Failed says that a fill's source refused it or gave wrong bytes, or that the disk did not take it.
func (h *Holder) Failed(now float64, f Fill) { h.queue.failed(now, f) }

// Denied says that the origin has answered that it can't give a fill's chunk. Call it after Failed.
func (h *Holder) Denied() { h.denied = true }

// Lost says that stored chunks were found damaged, or can no longer be read. They are no
// longer offered, and are filled again.
func (h *Holder) Lost(ids ...chunk.ID) {
	h.recount(ids, lost)
	h.have.removeAll(ids)
	h.recordChunks(history.Lost, ids...)
	h.recordVerified()
}

// Found says that chunks which were given as Lost are on the disk after all.
func (h *Holder) Found(ids ...chunk.ID) {
	h.recount(ids, gained)
	h.have.addAll(ids)
	h.recordChunks(history.Stored, ids...)
	h.recordVerified()
}

// recount keeps reports true when chunks come or go by themselves, and leaves the rest to a review. It comes before the stored chunks change.
func (h *Holder) recount(ids []chunk.ID, way direction) {
	isNoNews := func(id chunk.ID) bool { return h.have.has(id) == (way == gained) }
	c := change{slices.DeleteFunc(idSetOf(slices.Values(ids)), isNoNews), way}
	h.noteChange(c)
	h.ledger.apply(h.saved, c)
	h.verified, h.reviewIsDue = nil, true
}

func (h *Holder) record(e history.Event) {
	e.AP = h.AP
	h.History.Record(e)
}

func (h *Holder) recordChunks(kind history.Kind, ids ...chunk.ID) {
	if h.History == nil {
		return
	}
	for track, chunks := range idSetOf(slices.Values(ids)).tracks() {
		h.record(history.Event{Kind: kind, Track: track, Chunks: chunks})
	}
}

func (h *Holder) recordSwitch() {
	if number := h.saved.record.Number; !number.IsZero() {
		h.record(history.Event{Kind: history.Switched, Number: number})
	}
}

func (h *Holder) recordVerified() {
	if p := h.saved.parts[pending]; p.share != nil && h.ledger.missing[pending] == 0 {
		h.record(history.Event{Kind: history.Verified, Digest: history.Short(p.digest())})
	}
}
