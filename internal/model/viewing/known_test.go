package viewing

import (
	"testing"
	"time"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueARewindWithAChangeOfLanguageIsNotCounted(t *testing.T) {
	var p Passage
	var counted float64
	for _, sound := range []string{"English", "French"} { // The passenger watches all of it in each.
		for at := 0.0; at < 40; at += 4 {
			p.Hear(sound)
			counted += p.Give(Span{From: at, To: at + 4})
		}
	}
	known.Bug(t, counted == 80, "%g of 80 s are counted", counted)
}

func TestKnownIssueAChangeOfLanguageWithinThePictureCountsAsARewind(t *testing.T) {
	var p Passage
	var counted float64
	for _, from := range []float64{0, 8} { // mpv has read to the end when the passenger changes the language, at 8 s.
		for at := from; at < 40; at += 4 {
			counted += p.Give(Span{From: at, To: at + 4})
		}
	}
	known.Bug(t, counted == 40, "%g s are counted of 40", counted)
}

func TestKnownIssueAPlayerThatReadsFarAheadCountsTwiceItsTime(t *testing.T) {
	var p Passage
	began := float64(today.Unix())
	counted := p.Bound(began, 600) + p.Bound(began+130, 0) // It has played at the ordinary speed.
	known.Bug(t, counted <= 130+usualBuffer, "%g s are counted for 130", counted)
}

func TestKnownIssueAFaultyTabletGainsTheMargin(t *testing.T) {
	l := NewLedger(nil)
	for minute := range 24 * 60 { // It has been sent nothing.
		spendAt(t, l, time.Duration(minute)*time.Minute, Sender{Credential: "ap/north", Tablet: "faulty"}, uint64(minute), 1e9)
	}
	known.Bug(t, l.UnsavedBytes() <= modemLead, "%d bytes are counted in a day", l.UnsavedBytes())
}
