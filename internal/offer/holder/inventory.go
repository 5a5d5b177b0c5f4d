package holder

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

// inventory decides which chunks may be deleted: those that the origin of the latest era has said that it does not lack.
// Either it has lost nothing, or the chunk has been compared with its whole list of losses, and is not on that.
//
// None of it is saved. After a start the losses are unknown, since the origin may have been restored meanwhile.
type inventory struct {
	era    uint32
	list   duty.ListID
	length int
	// done is the last pass that has reached the list's end, and underWay one that has not. Either may be nil.
	done, underWay *pass
	// waiting is the page that underWay is to be compared with next.
	waiting []duty.Mark
	// copies are those that the last whole pass found, in the order of their marks. They outlast its list.
	copies []duty.LostCopy
}

// A pass takes the chunks that were stored at its beginning through a list.
type pass struct {
	compared int
	// cleared chunks are on none of the pages so far, and spared ones are.
	cleared, spared idSet
	copies          []duty.LostCopy
}

// enter takes news of an era. What an earlier origin has said does not hold for a restored one.
func (v *inventory) enter(era uint32) {
	if era = max(era, duty.FirstEra); era > v.era {
		*v = inventory{era: era, list: duty.LossesUnknown}
	}
}

// hear takes an order's word. An origin that has only restarted does not undo what it has said.
func (v *inventory) hear(page duty.LostPage) {
	v.enter(page.Era)
	if max(page.Era, duty.FirstEra) < v.era || page.List == duty.LossesUnknown {
		return
	}
	if page.List != v.list {
		v.list, v.length, v.done, v.underWay, v.waiting = page.List, page.Length, nil, &pass{}, nil
	}
	if v.list == duty.NothingLost {
		v.underWay, v.copies = nil, nil
	}
	if v.underWay != nil && page.From == v.underWay.compared && len(page.Marks) > 0 {
		v.waiting = page.Marks
	}
}

func (v *inventory) report() duty.Inventory {
	report := duty.Inventory{Era: v.era, List: v.list}
	if p := cmp.Or(v.underWay, v.done); p != nil {
		report.Compared = p.compared
	}
	return report
}

// deletable picks those of some chunks that may go. If one has been stored since the last pass, it asks for another.
func (v *inventory) deletable(ids []chunk.ID) []chunk.ID {
	switch {
	case v.list == duty.NothingLost:
		return ids
	case v.done == nil:
		return nil
	}
	return slices.DeleteFunc(ids, func(id chunk.ID) bool {
		isCleared := v.done.cleared.has(id)
		if !isCleared && v.underWay == nil && !v.done.spared.has(id) {
			v.underWay = &pass{}
		}
		return !isCleared
	})
}

// copiesToReport gives up to MostKept that are still stored. Each access point begins elsewhere, so that the origin hears of more.
func (v *inventory) copiesToReport(ap int32, have idSet) (copies []duty.LostCopy) {
	for i := 0; i < len(v.copies) && len(copies) < duty.MostKept; i++ {
		if c := v.copies[(int(max(ap, 0))*duty.MostKept+i)%len(v.copies)]; have.has(c.ID) {
			copies = append(copies, c)
		}
	}
	slices.SortFunc(copies, byMark)
	return copies
}

func byMark(a, b duty.LostCopy) int { return cmp.Compare(a.Mark, b.Mark) }

// A Comparison looks for the stored chunks on one page of the origin's losses. That takes too long for the lock.
type Comparison struct {
	of     *pass
	marks  []duty.Mark
	hashOf func(chunk.ID) [sha256.Size]byte
	// ids are those that no earlier page has had.
	ids    idSet
	result *pass
}

// comparison gives that of the waiting page.
func (v *inventory) comparison(have idSet, hashOf func(chunk.ID) [sha256.Size]byte) *Comparison {
	c := &Comparison{of: v.underWay, marks: v.waiting, hashOf: hashOf, ids: v.underWay.cleared}
	if c.of.compared == 0 {
		c.ids = slices.Clone(have)
	}
	return c
}

// Run does the comparison. It needs no lock, and must have returned before Done.
func (c *Comparison) Run() {
	p := &pass{compared: c.of.compared + len(c.marks), spared: slices.Clone(c.of.spared), copies: slices.Clone(c.of.copies)}
	_, sparesAll := slices.BinarySearch(c.marks, duty.Mark(duty.AnyTrack))
	for _, id := range c.ids {
		hash := c.hashOf(id)
		_, isLost := slices.BinarySearch(c.marks, duty.MarkOf(hash))
		_, isUnchecked := slices.BinarySearch(c.marks, duty.Mark(id.Track))
		switch {
		case hash == [sha256.Size]byte{}: // It has gone, and may be filled again.
		case isLost:
			p.spared, p.copies = append(p.spared, id), append(p.copies, duty.LostCopy{Mark: duty.MarkOf(hash), ID: id})
		case isUnchecked || sparesAll:
			p.spared = append(p.spared, id)
		default:
			p.cleared = append(p.cleared, id)
		}
	}
	p.spared = idSetOf(slices.Values(p.spared))
	slices.SortStableFunc(p.copies, byMark)
	c.result = p
}

// finish takes a comparison's result, unless the list has changed since. It reports whether that ends the pass.
func (v *inventory) finish(c *Comparison) bool {
	if c.of != v.underWay {
		return false
	}
	if c.result == nil {
		c.Run()
	}
	v.underWay, v.waiting = c.result, nil
	if c.result.compared < v.length {
		return false
	}
	v.done, v.underWay, v.copies = c.result, nil, c.result.copies
	return true
}
