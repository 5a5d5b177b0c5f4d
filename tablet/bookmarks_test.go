package tablet

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/seat"
)

func TestAClearedHistoryIsSavedOnceTheDiskTakesIt(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	r := w.rider(withSpool(spool))
	bookmarks, file := r.address()+"/bookmarks", filepath.Join(spool, seat.BookmarksFile)
	require.Equal(t, http.StatusOK, w.call(http.MethodPut, bookmarks+"/film", `{"seconds": 60}`).StatusCode)
	aside := filepath.Join(t.TempDir(), "aside")
	require.NoError(t, os.Rename(file, aside))
	require.NoError(t, os.MkdirAll(filepath.Join(file, "in the way"), 0o700))
	require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodDelete, bookmarks, "").StatusCode)

	resume := r.seats.Own.Bookmarks.PauseSaves() // No save comes between the two.
	require.NoError(t, os.RemoveAll(file))
	require.NoError(t, os.Rename(aside, file))
	resume()
	r.halt()
	marks, _ := w.rider(withSpool(spool)).seats.Own.Bookmarks.All()
	require.Empty(t, marks)
}

func TestAClearingThatWasCutShortIsFinishedByItsRepeat(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	r := w.rider(withSpool(spool))
	require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+"/languages", `{"sound": "pt"}`).StatusCode)
	clearing, file := "/bookmarks?history=first", filepath.Join(spool, seat.LanguagesFile)
	aside := filepath.Join(t.TempDir(), "aside")
	require.NoError(t, os.Rename(file, aside))
	require.NoError(t, os.MkdirAll(filepath.Join(file, "in the way"), 0o700))
	require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodDelete, r.address()+clearing, "").StatusCode)
	require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodDelete, r.address()+clearing, "").StatusCode, "it is not done yet")
	r.halt()

	require.NoError(t, os.RemoveAll(file))
	require.NoError(t, os.Rename(aside, file))
	r = w.rider(withSpool(spool))
	require.Equal(t, http.StatusOK, w.call(http.MethodDelete, r.address()+clearing, "").StatusCode)
	require.Zero(t, r.seats.Own.Bookmarks.LastLanguages())
}
