package viewing

import (
	"testing"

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
