package withheld_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/withheld"
)

func TestOfTwoWordsTheLaterStandsAndOfTwoBranchesTheStricter(t *testing.T) {
	word := func(era uint32, count, at int64, serial string) withheld.Entry {
		return withheld.Entry{Since: withheld.Stamp{Era: era, Count: count}, At: at, Serial: serial, Withdrawn: serial == ""}
	}
	for name, c := range map[string]struct{ a, b, want withheld.Entry }{
		"one branch":                {word(1, 2, 10, ""), word(1, 3, 11, "new"), word(1, 3, 11, "new")},
		"a later era, a slow clock": {word(1, 9, 10, ""), word(2, 3, 5, "new"), word(2, 3, 5, "new")},
		"the later has no time":     {word(1, 2, 10, "old"), word(1, 3, 0, ""), word(1, 3, 0, "")},
		"the earlier has no time":   {word(1, 2, 0, ""), word(1, 3, 10, "new"), word(1, 3, 10, "new")},
		"the same count":            {word(1, 3, 10, "lost"), word(1, 3, 11, ""), word(1, 3, 11, "")},
		"a takedown later by time":  {word(1, 5, 10, "lost"), word(1, 3, 11, ""), word(1, 5, 11, "")},
		"a takedown later by count": {word(1, 5, 10, ""), word(1, 3, 11, "new"), word(1, 5, 11, "")},
	} {
		require.Equal(t, c.want, c.a.Joined(c.b), name)
		require.Equal(t, c.want, c.b.Joined(c.a), name)
		require.True(t, c.want.Covers(c.a) && c.want.Covers(c.b), name)
	}
	require.Empty(t, word(1, 5, 10, "lost").Joined(word(1, 3, 11, "new")).Serial, "each branch has ended the other's credential")
}
