package tablet

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/tablet/internal/settings"
)

// limitAge has the origin set a limit of 12, of which no access point tells.
func (w *world) limitAge() {
	w.settings.Store(new(settingsBy(w.authority, 1, 10, device.Values{"age-limit": "12"})))
}

// limitedSpool has a list with a film rated 18, and a limit of 12. The disk refuses so many saves of that limit.
func (w *world) limitedSpool(failures int64) string {
	w.series([]*int{new(18), new(0)}, w.madeUpEpisode)
	spool := w.TempDir()
	r := w.rider(withCellular(w), withSpool(spool))
	require.NoError(w, r.catalog.RefreshTitles())
	var tries atomic.Int64
	write := *r.disk.Load()
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if filepath.Base(path) == settings.File && tries.Add(1) <= failures {
			return syscall.EROFS
		}
		return write(path, b, mode)
	})
	w.limitAge()
	r.central.Take(*w.settings.Load())
	r.until(func() bool { return tries.Load() > 0 })
	r.halt()
	return spool
}

func (w *world) requireOnlyTheChildrensFilm(r *rider) {
	list := w.call(http.MethodGet, r.address()+"/titles", "").body
	require.Contains(w, list, `"name":"second"`)
	require.NotContains(w, list, `"name":"film"`)
}

func TestANewTabletIsUnderTheAgeLimitFromItsFirstLookup(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18), new(0)}, w.madeUpEpisode)
	w.limitAge()
	for _, r := range []*rider{w.rider(withCellular(w)), w.rider().goTo(w.ap(&fakeAP{}))} {
		_, err := r.Open(r.limit(), Start{Title: "film"})
		require.ErrorIs(t, err, ErrAgeLimit)
	}
	w.requireOnlyTheChildrensFilm(w.rider(withCellular(w)))
}

func TestSettingsThatTheDiskRefusedAreSavedLater(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.requireOnlyTheChildrensFilm(w.rider(withSpool(w.limitedSpool(1))))
	})
}

func TestOneLostFileLiftsNoAgeLimit(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		spool := w.limitedSpool(0)
		for _, name := range []string{"settings", "settings.twin"} {
			require.NoError(t, os.Remove(filepath.Join(spool, name)))
			r := w.rider(withSpool(spool))
			w.requireOnlyTheChildrensFilm(r)
			r.halt()
		}
	})
}

func TestATabletWithDamagedSettingsListsNothingUntilItHasThemAgain(t *testing.T) {
	w := newWorld(t)
	spool := w.limitedSpool(0)
	for _, name := range []string{"settings", "settings.twin"} {
		require.NoError(t, os.WriteFile(filepath.Join(spool, name), []byte("damage"), 0o600))
	}
	r := w.rider(withSpool(spool))
	require.Nil(t, r.titles())
	w.requireOnlyTheChildrensFilm(r.goTo(w.ap(&fakeAP{})))
}

func TestALoweredCentralAgeLimitEndsNoViewThatHasBegun(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18)}, w.madeUpEpisode)
	options := []func(*Config){withCellular(w), withSpool(t.TempDir())}
	r := w.rider(options...)
	begun := w.call(http.MethodGet, r.address()+TitlePath("film"), "")
	w.limitAge()
	r.central.Take(*w.settings.Load())
	r.halt()
	address := w.rider(options...).address()
	require.Equal(t, http.StatusOK, w.call(http.MethodGet, address+begun.Request.URL.Path, "").StatusCode)
	require.Equal(t, http.StatusForbidden, w.call(http.MethodGet, address+TitlePath("film"), "").StatusCode)
}

func TestSettingsThatARestoreUndidDoNotComeBackFromAnotherSite(t *testing.T) {
	w := newWorld(t)
	r, limit := w.rider(), device.Values{"age-limit": "12"}
	r.central.Take(settingsBy(w.authority, 1, 10, limit))
	r.central.Take(settingsBy(w.authority, 2, 10, limit))
	r.central.Take(settingsBy(w.authority, 1, 20, nil))
	require.Equal(t, new(12), r.ageLimit())
}

func TestAListThatWasUnderSettingsIsNotShownWithoutThem(t *testing.T) {
	w := newWorld(t)
	spool := w.limitedSpool(0)
	r := w.rider(withCellular(w), withSpool(spool))
	require.NoError(t, r.catalog.RefreshTitles())
	r.halt()
	for _, name := range []string{"settings", "settings.twin"} {
		require.NoError(t, os.Remove(filepath.Join(spool, name)))
	}
	require.Nil(t, w.rider(withSpool(spool)).titles())
}

func TestAViewBeginsUnderItsOwnLookUpsSettingsWhateverTheirStamp(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18)}, w.madeUpEpisode)
	r := w.rider(withCellular(w))
	r.central.Take(settingsBy(w.authority, 2, 20, device.Values{"age-limit": "18"})) // A lost cluster had been restored.
	w.limitAge()
	_, err := r.Open(r.limit(), Start{Title: "film"})
	require.ErrorIs(t, err, ErrAgeLimit)
}

func TestASlowLookUpTakesBackNoSettingsThatCameMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18)}, w.madeUpEpisode)
	w.settings.Store(new(settingsBy(w.authority, 1, 5, device.Values{"age-limit": "18"})))
	r := w.rider()
	r.goTo(w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, request *http.Request) {
		r.central.Take(settingsBy(w.authority, 1, 10, device.Values{"age-limit": "12"}))
		w.lookup(rw, request)
	}}))
	_, err := r.Open(r.limit(), Start{Title: "film"})
	require.ErrorIs(t, err, ErrAgeLimit)
}

func TestASiteBringsBackNoSettingsThatTheOriginHasOverruled(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(18)}, w.madeUpEpisode)
	r, lost := w.rider(withCellular(w)), settingsBy(w.authority, 2, 20, device.Values{"age-limit": "18"})
	r.central.Take(lost)
	w.limitAge()
	require.NoError(t, r.catalog.RefreshTitles())
	r.central.Take(lost)
	require.Equal(t, new(12), r.ageLimit())
}
