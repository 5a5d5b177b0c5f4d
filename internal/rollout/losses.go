package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// An access point may have the last copy of a chunk that the origin has lost, and after a restore no placement need say so.
// So every order names the origin's list of losses, and brings its next page until the access point has been through it.

// staleSecondsAPage is how long a list that has only shrunk stays in use, for each page after its first. A page takes an access
// point about 4 s, and a new list makes it begin again. So mending leaves it the time to finish, and then to delete.
const staleSecondsAPage = 20

// Losses are the origin's, as access points are told them. The zero value is none.
type Losses struct {
	era uint32
	// told has been in use since toldAt. It includes latest.
	told, latest duty.LostList
	toldAt       float64
	// byID is latest as access points of aa21c153 take it, with its digest, and marked counts the marks that it came with.
	byID   duty.Losses
	digest uint64
	marked int
}

// Updated gives the losses after news of what the origin of an era lacks. For many, that takes too long for the desk's lock.
func (l Losses) Updated(now float64, era uint32, lost duty.Losses) Losses {
	if digest := lost.Digest(); digest != l.digest || len(lost.Marks) != l.marked {
		l.latest, l.byID, l.digest, l.marked = lost.List(), lost.WithoutMarks(), digest, len(lost.Marks)
	}
	l.era = era
	if l.latest.ID == l.told.ID {
		return l
	}
	isDue := now-l.toldAt >= staleSecondsAPage*float64((len(l.told.Marks)-1)/duty.PageMarks) || now < l.toldAt
	if isDue || len(l.latest.Marks) <= duty.PageMarks || !l.told.Includes(l.latest) {
		l.told, l.toldAt = l.latest, now
	}
	return l
}

// SetLosses takes what the origin lacks.
func (d *Desk) SetLosses(l Losses) { d.losses = l }

// lostPage gives an order's word on the losses, and reports whether that is news to the access point.
func (d *Desk) lostPage(has duty.Inventory) (page duty.LostPage, isNews bool) {
	era, list := max(d.losses.era, d.snapshot.State.Seq.Era, duty.FirstEra), d.losses.told
	page = duty.LostPage{List: list.ID, Length: len(list.Marks)}
	if era > duty.FirstEra {
		page.Era = era
	}
	if has.Era == 0 || has.Era > era {
		return page, false
	}
	if has.Era == era && has.List == list.ID {
		page.From = min(max(has.Compared, 0), page.Length)
	}
	page.Marks = list.Marks[page.From:min(page.From+duty.PageMarks, page.Length)]
	return page, has.Era < era || len(page.Marks) > 0 || has.List != list.ID && list.ID != duty.LossesUnknown
}

// newsByID gives what to tell an access point of aa21c153, which takes no inventory, or nil. While the losses are
// unknown, those that it was last told stand, unless there has been a restore since.
func (l *Losses) newsByID(has *duty.Report) *duty.Losses {
	isRestoredSince := max(has.Seq.Era, duty.FirstEra) < l.era
	if has.Inventory.Era != 0 || has.Losses == l.digest || l.byID.Unknown && !isRestoredSince {
		return nil
	}
	return new(l.byID)
}

// A Copy is a chunk at an access point, under the ID that it has there.
type Copy struct {
	AP int32
	ID chunk.ID
}

// CopiesOf lists the copies of a lost chunk that access points which are up have reported.
func (k *knowledge) CopiesOf(id chunk.ID, mark duty.Mark) (copies []Copy) {
	for ap := range int32(k.registered) {
		m := &k.members.all[ap]
		if m.Health != Up || m.Report == nil {
			continue
		}
		at, found := slices.BinarySearchFunc(m.Report.Copies, mark, func(c duty.LostCopy, mark duty.Mark) int { return cmp.Compare(c.Mark, mark) })
		if found {
			copies = append(copies, Copy{ap, m.Report.Copies[at].ID})
		} else if _, keeps := slices.BinarySearchFunc(m.Report.Kept, id, placement.CompareIDs); keeps {
			copies = append(copies, Copy{ap, id})
		}
	}
	return copies
}
