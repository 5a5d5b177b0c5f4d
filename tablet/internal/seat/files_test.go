package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/spool"
)

// This spool lists nothing, as one does whose disk refuses each file's details.
func TestAViewThatWasFoundIsListedWithoutItsDetails(t *testing.T) {
	f := files{spool: new(spool.Store), prefix: Folder + "/mine.", found: []string{"mine.a.view", "mine.seat", "other.b.view"}}
	views, err := f.list(ViewSuffix)
	require.NoError(t, err)
	require.Len(t, views, 1)
	require.Equal(t, "a", views[0].Stem)
	require.Zero(t, views[0].Size())
}
