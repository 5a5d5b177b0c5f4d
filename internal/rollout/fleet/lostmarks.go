package fleet

import (
	"maps"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
)

// Counting goes on when the meters' marks are lost. The settings still name them, and each save has what was
// counted unchecked. So if they are mended, no repeat stays in the books.

// openLedger continues from the last save.
func (v *viewingTime) openLedger() (*viewing.Ledger, error) {
	s := v.archive.currentSettings()
	marks, err := getOrDoWithout[viewing.Marks](v.archive, s.Meters)
	if err != nil {
		return nil, err
	}
	var saved struct{ Unchecked *viewing.Unchecked }
	switch {
	case v.lacksMarks(s):
		saved.Unchecked = &viewing.Unchecked{}
	case s.LostMeters != title.Hash{}:
		err = v.readLastSave(&saved)
	}
	if err != nil {
		return nil, err
	}
	ledger := viewing.NewLedger(marks)
	ledger.DoWithout(saved.Unchecked)
	return ledger, nil
}

func (v *viewingTime) lacksMarks(s settings) bool {
	_, isLost := v.archive.blobs.lost.Load(s.Meters)
	return isLost
}

// lostMarksAfter gives the settings' LostMeters for the save of a batch.
func (v *viewingTime) lostMarksAfter(s settings, batch *viewing.Batch) title.Hash {
	switch {
	case batch.Unchecked == nil:
		return title.Hash{}
	case v.lacksMarks(s):
		return s.Meters
	}
	return s.LostMeters
}

// writeOffLastMarks keeps lost marks that no save has replaced from counting as missing. It needs v.archive.writing.
func (v *viewingTime) writeOffLastMarks() error {
	s := v.archive.currentSettings()
	if !v.lacksMarks(s) || v.node.host.IsWrittenOff(s.Meters) {
		return nil
	}
	return v.node.host.WriteOffBlob(v.ctx, s.Meters, v.fence)
}

// takeBackMarks gives the ledger lost marks once they are mended. Until then they are written off.
// It needs v.archive.writing.
func (v *viewingTime) takeBackMarks() error {
	digest := v.archive.currentSettings().LostMeters
	if digest == (title.Hash{}) || v.node.host.IsWrittenOff(digest) {
		return nil
	}
	found, err := getValue[viewing.Marks](v.archive, digest)
	if blob.Lost(err) {
		return v.node.host.WriteOffBlob(v.ctx, digest, v.fence)
	} else if err != nil {
		return err
	}
	v.archive.blobs.lost.Delete(digest)
	return v.withLedger(func(l *viewing.Ledger) error {
		l.TakeBack(found)
		return nil
	})
}

// setUnsureApart gives the time that the lost marks might show to be a repeat periods of its own. A period whose
// earlier totals are lost too has nothing for it to repeat. It needs v.archive.writing.
func (v *viewingTime) setUnsureApart(totals map[string]viewing.Seconds, incomplete map[string]bool) error {
	var unsure map[string]viewing.Seconds
	err := v.withLedger(func(l *viewing.Ledger) error {
		unsure = l.Unsure()
		return nil
	})
	const rounding = 1e-4
	for period, titles := range unsure {
		sure, apart := totals[period], viewing.Seconds{}
		if sure == nil || incomplete[period] {
			continue
		}
		for name, seconds := range titles {
			if sure[name] > 0 {
				apart[name] = min(seconds, sure[name])
				sure[name] -= apart[name]
			}
		}
		maps.DeleteFunc(sure, func(_ string, seconds float64) bool { return seconds < rounding })
		totals[viewing.UnsurePrefix+period] = apart.Plus(totals[viewing.UnsurePrefix+period])
	}
	return err
}
