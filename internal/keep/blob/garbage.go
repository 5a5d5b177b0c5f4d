package blob

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"
)

// A step ends at either size. It then takes a few milliseconds of the inventory's lock, and a second of the disk.
const (
	stepCopies = 8192
	stepPacks  = 256
)

// ErrStale means that a Hold no longer says where all its objects are, so that a copy which it needs may look like garbage.
var ErrStale = errors.New("copies were lost during the sweep")

// Period numbers a stretch of a Disk's life, from 1.
type Period uint32

// EndPeriod begins the next period, and gives the one that has ended.
func (d *Disk) EndPeriod() Period {
	v := d.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	v.period++
	return v.period - 1
}

// LastWrite gives when a pack was last written, or zero.
func (d *Disk) LastWrite() time.Time {
	d.inventory.mu.Lock()
	defer d.inventory.mu.Unlock()
	return d.inventory.lastWrite
}

// Step is some copies that no Hold had. Sizes has stopped counting them, and Put writes their objects anew.
type Step struct {
	// Counted is the last period in which Sizes may have counted one.
	Counted Period
	disk    *Disk
	doomed  []entry
}

// Garbage yields, in steps, the copies that nothing holds. Those that the caller doesn't erase before it takes the
// next step count again. A pack that this Disk has written, and that has never been held whole, is left out if spare says so.
// So is a slot that can't be read, whose error comes last.
func (d *Disk) Garbage(ctx context.Context, spare func(written time.Time) bool) iter.Seq2[*Step, error] {
	return func(yield func(*Step, error) bool) {
		err := d.Surveyed(ctx)
		scan := &garbageScan{disk: d, packs: d.inventory.unheldPacks(spare)}
		for err == nil && len(scan.packs) > 0 {
			var copies []entry
			copies, err = scan.next(ctx)
			step := d.doom(copies)
			more := len(step.doomed) == 0 || yield(step, nil)
			step.pardon()
			if !more {
				return
			}
		}
		err = cmp.Or(err, scan.unread)
		if err != nil {
			yield(nil, err)
		}
	}
}

// unheldPacks gives, in order, the packs that may have a copy which nothing holds.
func (v *inventory) unheldPacks(spare func(written time.Time) bool) (packs []uint64) {
	v.each(func(pack uint64, _ packState) {
		if v.isAllHeld(pack) {
			return
		}
		if written, isFresh := v.fresh[pack]; !isFresh || !spare(written) {
			packs = append(packs, pack)
		}
	})
	slices.Sort(packs)
	return packs
}

// isAllHeld reports whether the holds of a pack leave out only empty slots.
func (v *inventory) isAllHeld(pack uint64) bool {
	if v.packs[pack].wholeHolds > 0 {
		return true
	}
	spans, slots := v.holds.partial[pack], v.packs[pack].slots
	covered := v.empty.count(pack)
	for _, s := range spans {
		covered += int(s.end - s.first)
	}
	if covered < int(slots) {
		return false
	}
	slices.SortFunc(spans, func(a, b span) int { return int(a.first) - int(b.first) })
	next := uint32(0)
	for _, s := range append(slices.Clip(spans), span{pack, slots, slots}) {
		for ; next < s.first; next++ {
			if !v.empty.has(location{Pack: pack, Slot: next}) {
				return false
			}
		}
		next = max(next, s.end)
	}
	return true
}

// garbageScan goes through the packs that may have garbage.
type garbageScan struct {
	disk  *Disk
	packs []uint64
	// unread is why a slot that nothing holds was left out.
	unread error
}

// next reads the tables of the next few packs, and gives their copies that are not held.
func (s *garbageScan) next(ctx context.Context) (copies []entry, err error) {
	for read := 0; len(s.packs) > 0 && read < stepPacks && len(copies) < stepCopies; read++ {
		pack := s.packs[0]
		s.packs = s.packs[1:]
		table, err := s.disk.table(pack)
		if untried(err) {
			return nil, err
		}
		unheld := s.disk.inventory.unheld(pack, table)
		if MayPass(err) && slices.ContainsFunc(unheld, entry.isNameless) {
			unheld, s.unread = slices.DeleteFunc(unheld, entry.isNameless), err
		}
		copies = append(copies, unheld...)
	}
	return copies, ctx.Err()
}

// unheld gives a pack's copies that are not held. Those that its table has lost are nameless.
func (v *inventory) unheld(pack uint64, table []entry) (copies []entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for slot := range v.packs[pack].slots {
		var e entry
		e.Place = location{Pack: pack, Slot: slot}
		if len(table) > 0 && table[0].Slot == slot {
			e, table = table[0], table[1:]
		}
		if v.filled(e.Place) && !v.isHeld(e.Place) {
			copies = append(copies, e)
		}
	}
	return copies
}

func (d *Disk) doom(copies []entry) *Step {
	v := d.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	step := &Step{disk: d, doomed: v.unwanted(copies)}
	for _, e := range step.doomed {
		v.doomed.set(e.Place, true)
		step.Counted = max(step.Counted, v.packs[e.Pack].counted)
	}
	return step
}

func (s *Step) pardon() {
	v := s.disk.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, e := range s.doomed {
		delete(v.doomed, e.Pack)
	}
}

// Erase deletes those of the copies that no Hold has by now, and counts them. With ErrStale it has deleted none.
func (s *Step) Erase() (int, error) {
	err := s.readHeldTwins()
	if err != nil {
		return 0, err
	}
	dead, err := s.giveUp()
	if err != nil {
		return 0, err
	}
	_, err = s.disk.erase(dead)
	return len(dead), err
}

// readHeldTwins reads the copy that is to stay of each object that has two. One that is not whole makes its Hold stale.
func (s *Step) readHeldTwins() error {
	d := s.disk
	for _, e := range s.doomed {
		places, err := d.survey.Load().index.Find(e.Hash)
		if err != nil {
			return err
		}
		for _, at := range places {
			if at == e.Place || !d.inventory.hasHoldOn(at) {
				continue
			}
			_, err := d.readsWhole(d.open, hinted(e.Hash, at))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Step) giveUp() ([]entry, error) {
	v := s.disk.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	v.markStale()
	for h := range v.holds.all {
		if h.stale {
			return nil, ErrStale
		}
	}
	return v.drop(v.unwanted(s.doomed)), nil
}
