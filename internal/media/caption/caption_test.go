package caption

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const load, show, erase, roll, newRow, row14, row15 = "\x14\x20", "\x14\x2f", "\x14\x2c", "\x14\x25", "\x14\x2d", "\x14\x50", "\x14\x70"

func TestCaptionsBecomeCues(t *testing.T) {
	for name, c := range map[string]struct {
		field byte
		pairs string // one a second
		want  []Channel
	}{
		"pop-on, with each command twice": {0, load + load + row15 + "cd" + row14 + "ab" + show + show + erase, []Channel{{"CC1", []Cue{{6, 8, "ab\ncd"}}}}},
		"never erased":                    {0, load + "ab" + show + "\x00\x00", []Channel{{"CC1", []Cue{{2, 4, "ab"}}}}},
		"roll-up": {0, roll + row15 + "ab" + "cd" + newRow + "ef" + newRow + "gh",
			[]Channel{{"CC1", []Cue{{2, 5, "abcd"}, {5, 6, "abcd\nef"}, {6, 7, "ef"}, {7, 8, "ef\ngh"}}}}},
		"paint-on, with a correction": {0, "\x14\x29" + "ax" + "\x14\x21" + "b\x00" + erase, []Channel{{"CC1", []Cue{{1, 4, "ab"}}}}},
		"letters beyond ASCII":        {0, load + "~E" + "\x12\x21" + "\x11\x37" + "s\x00" + "\x13\x34" + show, []Channel{{"CC1", []Cue{{6, 7, "ñÉ♪ß"}}}}},
		"two channels in turn": {0, load + "ab" + "\x1c\x20" + "xy" + load + "cd" + show + "\x1c\x2f",
			[]Channel{{"CC1", []Cue{{6, 8, "abcd"}}}, {"CC2", []Cue{{7, 8, "xy"}}}}},
		"beside the programme guide": {1, "\x15\x20" + "ab" + "\x01\x03" + "NO" + "\x0f\x1d" + "\x15\x2f", []Channel{{"CC3", []Cue{{5, 6, "ab"}}}}},
		"a text service":             {0, "\x14\x2a" + "ab" + show, nil},
	} {
		var d Decoder
		for i := 0; i < len(c.pairs); i += 2 {
			d.Read(float64(i/2), []byte{0xfc | c.field, c.pairs[i], c.pairs[i+1], 0xf8, 'n', 'o'})
		}
		require.Equal(t, c.want, d.Finish(float64(len(c.pairs)/2)), name)
	}
}

func TestOnlyDigitalServicesWithWordsCount(t *testing.T) {
	var d Decoder
	d.Read(0, []byte("\xff\x02\x22\xfehi"))
	d.Read(1, []byte("\xff\x42\x42\xfe\x8c\xff")) // It only deletes its windows.
	require.Empty(t, d.Finish(2))
	require.Equal(t, 1, d.DigitalServices())
}

func TestAnyPairsGiveCuesThatLast(t *testing.T) {
	var d Decoder
	for i := range 1 << 18 {
		mixed := uint32(i) * 2654435761
		d.Read(float64(i), []byte{0xfc | byte(mixed>>16), byte(mixed >> 8), byte(mixed)})
	}
	channels := d.Finish(1 << 18)
	require.NotEmpty(t, channels)
	for _, channel := range channels {
		for _, cue := range channel.Cues {
			require.Less(t, cue.From, cue.To)
		}
	}
}
