package blob

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

// inventory is what a Disk has seen of its packs since it was opened: which slots are filled, damaged and held. It
// has no hashes, and so takes a few words for each pack.
type inventory struct {
	// losses counts the times that a copy has turned out to be damaged.
	losses atomic.Int64

	mu    sync.Mutex
	packs map[uint64]packState
	// complete is set once packs has all that were in the folder. Until then, any other may be there too.
	complete bool
	// A doomed slot is about to be erased. It is still read, but not counted.
	empty, damaged, doomed slotSet
	// unsure has the packs that may hold a good copy which is not listed here.
	unsure map[uint64]bool
	// period numbers the times between calls of Disk.EndPeriod.
	period Period
	holds  holds
	// fresh has the time of each pack that this Disk has written, until all of it is first held.
	fresh     map[uint64]time.Time
	lastWrite time.Time
}

type packState struct {
	// fingerprint is that of the filled slots, unless it is blurred.
	fingerprint uint64
	slots       uint32
	// wholeHolds counts the holds that have every slot.
	wholeHolds uint32
	// counted is the last period in which Sizes may have counted a copy here.
	counted Period
	blurred bool
}

func newInventory() *inventory {
	return &inventory{
		packs: map[uint64]packState{}, empty: slotSet{}, damaged: slotSet{}, doomed: slotSet{}, unsure: map[uint64]bool{},
		period: 1, holds: newHolds(), fresh: map[uint64]time.Time{},
	}
}

// fingerprint is a sum, so that a slot can be taken out of it.
func fingerprint(entries ...entry) (sum uint64) {
	for _, e := range entries {
		sum += binary.BigEndian.Uint64(e.Hash[:]) * (2*uint64(e.Slot) + 1)
	}
	return sum
}

// add takes in a pack's table, which is in the order of its slots. Written is zero for one that was found in the folder.
func (v *inventory) add(table []entry, written time.Time) {
	if len(table) == 0 {
		return
	}
	last, sum := table[len(table)-1], fingerprint(table...)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.packs[last.Pack] = packState{fingerprint: sum, slots: last.Slot + 1, counted: v.period}
	next := uint32(0)
	for _, e := range table {
		for ; next < e.Slot; next++ {
			v.empty.set(location{Pack: e.Pack, Slot: next}, true)
		}
		next++
	}
	if !written.IsZero() {
		v.fresh[last.Pack], v.lastWrite = written, written
	}
}

func (v *inventory) setComplete() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.complete = true
}

// HasPack implements index.Truth.
func (v *inventory) HasPack(pack uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.packs[pack].slots > 0
}

// Has implements index.Truth.
func (v *inventory) Has(at location) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.filled(at)
}

func (v *inventory) filled(at location) bool {
	state, known := v.packs[at.Pack]
	if !known {
		return !v.complete
	}
	return at.Slot < state.slots && !v.empty.has(at)
}

func (v *inventory) sound(at location) bool { return v.filled(at) && !v.damaged.has(at) }

func (v *inventory) countable(at location) bool { return v.sound(at) && !v.doomed.has(at) }

// leading gives how many of some copies in one pack are sound, up to the first that isn't.
func (v *inventory) leading(run ...entry) (n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for n < len(run) && v.sound(run[n].Place) {
		n++
	}
	return n
}

// count is leading for a caller who may rely on the copies. It stops at a doomed one too.
func (v *inventory) count(run ...entry) (n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for n < len(run) && v.countable(run[n].Place) {
		n++
	}
	if n > 0 {
		v.update(run[0].Pack, func(state *packState) { state.counted = v.period })
	}
	return n
}

func (v *inventory) update(pack uint64, change func(*packState)) {
	state, known := v.packs[pack]
	if known {
		change(&state)
		v.packs[pack] = state
	}
}

func (v *inventory) isDamaged(at location) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.damaged.has(at)
}

// setDamaged reports false if the copy was in fact deleted or replaced while it was being read.
func (v *inventory) setDamaged(at location, damaged bool) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.filled(at) {
		return false
	}
	v.mark(at, damaged)
	return true
}

func (v *inventory) mark(at location, damaged bool) {
	if damaged && !v.damaged.has(at) {
		v.unhold(at)
		v.losses.Add(1)
	}
	v.damaged.set(at, damaged)
}

// replace gives up second copies of an object, if the one that is kept still counts. It returns those.
func (v *inventory) replace(kept location, others []entry) []entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.countable(kept) {
		return nil
	}
	return v.drop(others)
}

// giveUp returns those of some copies that it had.
func (v *inventory) giveUp(copies []entry) []entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.drop(copies)
}

func (v *inventory) drop(copies []entry) (dropped []entry) {
	for _, e := range copies {
		state, known := v.packs[e.Pack]
		if !known || !v.filled(e.Place) {
			continue
		}
		dropped = append(dropped, e)
		v.unhold(e.Place)
		v.empty.set(e.Place, true)
		v.damaged.set(e.Place, false)
		state.fingerprint -= fingerprint(e)
		state.blurred = state.blurred || e.isNameless()
		v.packs[e.Pack] = state
		if v.empty.count(e.Pack) < int(state.slots) {
			continue
		}
		if !state.blurred && state.fingerprint != 0 { // A hint was wrong about a slot that could not be read.
			v.unsure[e.Pack] = true
		}
		delete(v.packs, e.Pack)
		delete(v.empty, e.Pack)
		delete(v.fresh, e.Pack)
	}
	return dropped
}

// doubt says whether to keep a pack's file for a later reading, which may get more of it.
func (v *inventory) doubt(pack uint64, unsure bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if unsure {
		v.unsure[pack] = true
	} else {
		delete(v.unsure, pack)
	}
}

func (v *inventory) doubtsAny() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.unsure) > 0
}

// needs reports whether a pack may hold a copy that has not been given up.
func (v *inventory) needs(pack uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.packs[pack].slots > 0 || v.unsure[pack]
}

// packsFrom gives the packs in use whose number is at least first.
func (v *inventory) packsFrom(first uint64) (packs []uint64) {
	v.each(func(pack uint64, _ packState) {
		if pack >= first {
			packs = append(packs, pack)
		}
	})
	return packs
}

// each visits the packs under the lock, and lets reads in between. It may miss one that is added meanwhile.
func (v *inventory) each(visit func(uint64, packState)) {
	const perTurn = 4096
	v.mu.Lock()
	defer v.mu.Unlock()
	visited := 0
	for pack, state := range v.packs {
		visit(pack, state)
		visited++
		if visited%perTurn == 0 {
			v.mu.Unlock()
			v.mu.Lock() // A waiter gets its turn here.
		}
	}
}

// compare takes for damaged the copies that a pack's table no longer has, and reports whether there were any.
func (v *inventory) compare(pack uint64, table []entry) (lostSome bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	state, before := v.packs[pack], v.losses.Load()
	listed, unlisted := make([]bool, state.slots), int(state.slots)-v.empty.count(pack)
	var sum uint64
	for _, e := range table {
		if e.Slot < state.slots && !v.empty.has(e.Place) {
			listed[e.Slot] = true
			sum += fingerprint(e)
			unlisted--
		}
	}
	isAnotherPack := unlisted == 0 && !state.blurred && sum != state.fingerprint
	for slot := range state.slots {
		at := location{Pack: pack, Slot: slot}
		if (isAnotherPack || !listed[slot]) && !v.empty.has(at) {
			v.mark(at, true)
		}
	}
	return v.losses.Load() != before
}

// slotSet has a bit for each slot of the packs that have any in it.
type slotSet map[uint64]*big.Int

func (s slotSet) has(at location) bool {
	slots := s[at.Pack]
	return slots != nil && slots.Bit(int(at.Slot)) == 1
}

func (s slotSet) set(at location, member bool) {
	slots := s[at.Pack]
	switch {
	case member && slots == nil:
		s[at.Pack] = new(big.Int).SetBit(new(big.Int), int(at.Slot), 1)
	case member:
		slots.SetBit(slots, int(at.Slot), 1)
	case slots != nil && slots.SetBit(slots, int(at.Slot), 0).Sign() == 0:
		delete(s, at.Pack)
	}
}

func (s slotSet) count(pack uint64) (n int) {
	if s[pack] == nil {
		return 0
	}
	for _, word := range s[pack].Bits() {
		n += bits.OnesCount(uint(word))
	}
	return n
}
