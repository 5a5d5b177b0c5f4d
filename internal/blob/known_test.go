package blob_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/known"
)

// These are the two checks that a node makes before it says that it is healed.
func TestKnownIssueAnOldPackIsNotCheckedForHealed(t *testing.T) {
	dir := t.TempDir()
	store := open(t, dir)
	put := func(i int) {
		require.NoError(t, store.Put(t.Context(), []blob.Object{blob.NewObject(fmt.Append(nil, i))}))
	}
	put(0)
	oldest, _ := onlyPack(t, dir)
	for i := range 2049 {
		put(i + 1)
	}
	require.NoError(t, os.Truncate(oldest, 0))
	newest, err := store.CheckNewest()
	require.NoError(t, err)
	present, err := store.CheckPresent()
	require.NoError(t, err)
	known.Bug(t, len(newest)+len(present) > 0, "the oldest of 2,050 packs has been emptied, and no check finds it")
}
