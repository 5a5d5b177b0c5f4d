package viewing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStretchCountsOnceInAnyRendition(t *testing.T) {
	var p Passage
	for i, c := range []struct {
		chunk Span
		fresh float64
	}{
		{Span{4, 8}, 4}, {Span{0, 4}, 4}, {Span{4.01, 8.01}, 0}, {Span{6, 9}, 1}, {Span{9, 12}, 3}, {Span{8, 12}, 0},
		{Span{40, 44}, 4}, {Span{8, 12}, 4},
	} {
		require.InDelta(t, c.fresh, p.Give(c.chunk), 1e-9, "chunk %d", i)
	}
}

func TestEndedMetersMakeWayOldestFirstAndOthersStay(t *testing.T) {
	marks := Marks{0: {Number: 1, Day: dayOf(today) - 300}, 1: {Number: 1, Day: -dayOf(today) + 9}, 2: {Number: 1, Day: dayOf(today) - 300}}
	for meter := range uint64(mostEnded - 1) {
		marks[10+meter] = Mark{Number: 1, Day: -dayOf(today) + 1}
	}
	l := NewLedger(marks)
	for _, c := range []Claim{{Meter: 2}, {Meter: 3, Statements: []Statement{{1, []Entry{{Month: "2030-03", Title: "a", Seconds: 1}}}}}} {
		_, err := l.Take(today, Sender{Credential: "tablet/bus"}, &c, Unpublished{})
		require.NoError(t, err)
	}
	kept := l.Batch(today).Marks
	require.Len(t, kept, mostEnded+2)
	require.Equal(t, []uint64{1, 0, 1}, []uint64{kept[0].Number, kept[1].Number, kept[2].Number})
}

func TestWhatWasNeverGivenCountsAfterAChangeOfLanguage(t *testing.T) {
	for _, earlier := range [][]Span{{{100, 120}}, {{0, 12}, {60, 68}, {100, 120}}} {
		var p Passage
		var counted float64
		play := func(sound string, stretch Span) {
			for at := stretch.From; at < stretch.To; at += 4 {
				p.Hear(sound)
				counted += p.Give(Span{at, at + 4})
			}
		}
		for _, stretch := range earlier {
			play("English", stretch)
		}
		play("French", Span{0, 120})
		require.InDelta(t, 120, counted, 0)
	}
}

func TestAPassageOfTheReleaseBeforeHasBeenGivenAllUpToItsPlace(t *testing.T) {
	p := Passage{Recent: []Span{{36, 40}}, Sound: "English"}
	for at := 8.0; at < 40; at += 4 {
		p.Hear("French")
		require.Zero(t, p.Give(Span{at, at + 4}))
	}
}
