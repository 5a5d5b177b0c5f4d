package fleet

import (
	"slices"

	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// rewriteAfter, in seconds, is longer than the book keeps a batch that it can't write.
	rewriteAfter = 180
	// mostArrears bounds the reports that wait for a disk that fails.
	mostArrears = 1 << 19
)

// arrears is what a batch has of earlier times. If that batch were lost, the gap would not name those times. So its reports
// are confirmed only when two nodes have it, and all is written again if the book has dropped it.
type arrears struct {
	reports   []uint64
	incidents []experience.Dated
	lacks     []logbook.Lack
	// span and endedAt are set when the batch ends.
	span    logbook.Span
	endedAt float64
}

func (a *arrears) isEmpty() bool { return len(a.reports) == 0 && len(a.lacks) == 0 }

// addLack names a time as missing.
func (r *recorder) addLack(lack logbook.Lack) {
	r.batch.AddLack(lack)
	if len(r.arrears.lacks) < mostArrears {
		r.arrears.lacks = append(r.arrears.lacks, lack)
	}
}

// owe keeps a report from being confirmed.
func (r *recorder) owe(id uint64, incidents []experience.Dated) {
	if len(r.unsaved) < mostArrears && !r.book.IsOff() {
		r.unsaved[id] = true
		r.arrears.reports, r.arrears.incidents = append(r.arrears.reports, id), append(r.arrears.incidents, incidents...)
	}
}

// settle goes through the arrears of the batches that have ended.
func (r *recorder) settle(at float64) {
	r.unsettled = slices.DeleteFunc(r.unsettled, func(a *arrears) bool {
		isHere, isCopied := r.book.Has(a.span)
		isOld := at > a.endedAt+rewriteAfter
		switch {
		case isCopied, isHere && isOld:
			for _, id := range a.reports {
				delete(r.unsaved, id)
			}
		case isOld:
			r.held = append(r.held, a.incidents...)
			r.arrears.reports, r.arrears.incidents = append(r.arrears.reports, a.reports...), append(r.arrears.incidents, a.incidents...)
			for _, lack := range a.lacks {
				r.addLack(lack)
			}
		}
		return isCopied || isOld
	})
}
