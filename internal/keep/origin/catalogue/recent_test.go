package catalogue

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentWritesGiveWhatAReadingOfAllRowsWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random, quick := rand.New(rand.NewPCG(seed, 0)), newTable[int]("test", nil)
		quick.recent = new(recentWrites)
		write := func(name int, revision int64, deleted bool) {
			key := fmt.Sprint(quick.prefix, name)
			require.NoError(t, quick.apply(key, []byte(encodeValue(key, name)), revision, deleted))
		}
		for name, revision := range random.Perm(100) {
			write(name, 1+int64(revision), false)
		}
		for revision := int64(101); revision < keptWrites; revision++ {
			for _, name := range random.Perm(200)[:1+random.IntN(3)] {
				write(name, revision, random.IntN(10) == 0)
			}
			after := revision - random.Int64N([]int64{5, revision}[random.IntN(2)])
			want := maps.Clone(quick.rows)
			maps.DeleteFunc(want, func(_ string, r row[int]) bool { return r.revision <= after })
			require.True(t, maps.Equal(want, maps.Collect(quick.after(after))), "seed %d, revision %d, after %d", seed, revision, after)
		}
	}
}
