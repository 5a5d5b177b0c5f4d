package fleet

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestEveryMonthThatALostSaveMayHaveChangedIsMarked(t *testing.T) {
	t.Parallel()
	months := map[string]title.Hash{"2026-09": {1}, "2026-10": {2}, "2026-11": {3}}
	marked := markCutShort(months, time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC))
	maps.DeleteFunc(marked, func(key string, part title.Hash) bool { return part != title.Hash{} && part == months[key] })
	require.Equal(t, []string{"2026-10 cut short", "2026-11 cut short", "2026-12 cut short", "2027-01 cut short"}, slices.Sorted(maps.Keys(marked)))
}
