package origin

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAConnectionThatStaysOnItsTitleCostsOneSearch(t *testing.T) {
	t.Parallel()
	manifests := []title.Hash{{1}, {2}, {3}, {4}}
	f := newFinder(func(string) {})
	tries := func(connection string, holder title.Hash) (n int) {
		found, err := f.find(t.Context(), connection, func() []title.Hash { return manifests }, func(manifest title.Hash) (bool, error) {
			n++
			return manifest == holder, nil
		})
		require.NoError(t, err)
		require.True(t, found)
		return n
	}
	require.Equal(t, 4, tries("a", manifests[3]))
	require.Equal(t, 1, tries("b", manifests[3]), "what others watch is searched first")
	require.Equal(t, 3, tries("b", manifests[1]))
	require.Equal(t, 1, tries("a", manifests[3]))
}

func TestASearchThatWaitsForADiskHasNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFinder(func(string) { t.Error("a search was shed") })
		all := func() []title.Hash { return []title.Hash{{1}, {2}} }
		var crowd sync.WaitGroup
		for client := range 8 {
			crowd.Go(func() {
				found, err := f.find(t.Context(), strconv.Itoa(client), all, func(manifest title.Hash) (bool, error) {
					time.Sleep(2 * gateWait)
					return manifest == title.Hash{2}, nil
				})
				assert.NoError(t, err)
				assert.True(t, found)
			})
		}
		crowd.Wait()
	})
}
