package ap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
)

func TestOneViewersRelaysSpareTheDiskAndASecondViewersAreKept(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const chunks, size = 8, chunk.PassingBytes / 3
		s, f := o.site(0, func(c *Config) { c.Quota = 100e6 }), o.publish("a", 1, chunks, size)
		s.knows(f)
		watch := func(v *visitor) {
			for i := range int32(chunks) {
				b, _, err := v.get(request(f.chunk(i), true))
				require.NoError(t, err)
				require.Equal(t, f.chunks[i], b)
			}
		}
		watch(s.visit(1, nil))
		info, err := os.Stat(filepath.Join(s.config.Dir, StoreFolder, "chunks"))
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(size))

		second := s.visit(2, nil)
		_, offer := second.look(f)
		require.Equal(t, 3, offer.Spare.Len(), "only what is still in memory is offered")
		for index := range offer.Spare.All() {
			second.mustGet(f, index)
		}
		watch(second)
		pulls := o.chunkGets.Load()
		watch(s.visit(3, nil))
		require.Equal(t, pulls, o.chunkGets.Load())
	})
}
