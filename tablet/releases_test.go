package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// Each folder in testdata has the spool of a release's own tablet, and its bundle. That tablet met an access point after
// "stolen" was revoked, and played all of "film", 12 s, while its origin went away. It was then given a bookmark, and stopped.
func TestTheSpoolOfEachReleaseOpensWhole(t *testing.T) {
	for release, c := range map[string]struct {
		view string
		// hasPage is set for a release that kept viewing time, cellular, a list and bookmarks.
		hasPage  bool
		cellular int64
	}{
		"1d9dda6":  {"ZFKDYZMXUTJ2YJGAXQXSZTZCJH", false, 0},
		"ad3c5b3":  {"TMKKB5PZVYK6CC3TL66THO2U6M", true, 3452},
		"04da27c":  {"NVWPCCEUBDJNSQWDGIXWQL4QCY", true, 3428},
		"aa21c153": {"GQ3GBH2E6LB6M5E76XWX6WEMD6", true, 4672},
	} {
		t.Run(release, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w, spool := newWorld(t), t.TempDir()
				require.NoError(t, os.CopyFS(spool, os.DirFS(filepath.Join("testdata", release, "spool"))))
				bundle, err := LoadBundle(filepath.Join("testdata", release, "bundle.pem"))
				require.NoError(t, err)
				for range 2 { // The first start writes some of it anew.
					r := w.rider(withSpool(spool), func(cfg *Config) { cfg.Bundle = bundle })
					address := r.address()
					get := func(path string) string { return w.call(http.MethodGet, address+path, "").body }
					r.locked(func() { require.Positive(t, r.placement.number().Serial) })
					require.True(t, r.withheld.List.Revokes(trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "any"}))
					require.Contains(t, get("/views/"+c.view+"/index.m3u8"), "2.bin")
					if c.hasPage {
						require.JSONEq(t, `[{"title":"film","place":{"seconds":9.5,"sound":"pt/Portugues","subtitles":"off"}}]`, get("/bookmarks"))
						require.Contains(t, get("/titles"), `"name":"film","seconds":12`)
						require.InDelta(t, 12, w.paidFor(r.copied()), 1e-6)
						require.Equal(t, c.cellular, r.meters.Allowance.CountsByMonth().Total())
					}
					playing := w.rider(withSpool(r.copied()), func(cfg *Config) { cfg.Bundle = bundle }).address()
					for i := range 3 {
						got := w.call(http.MethodGet, fmt.Sprintf("%s/views/%s/%d.bin", playing, c.view, i), "")
						require.Equal(t, strings.Repeat(fmt.Sprintf("chunk %d\n", i), 20), got.body)
					}
					r.halt()
				}
			})
		})
	}
}

// That tablet had also played "gone", and learned that it was purged.
func TestAViewThatTheLastReleaseKnewToBePurgedStaysEnded(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	require.NoError(t, os.CopyFS(spool, os.DirFS("testdata/aa21c153/spool")))
	bundle, err := LoadBundle("testdata/aa21c153/bundle.pem")
	require.NoError(t, err)
	for range 2 {
		r := w.rider(withSpool(spool), func(cfg *Config) { cfg.Bundle = bundle })
		require.Contains(t, w.call(http.MethodGet, r.address()+"/views/JRDQFDZOCA3JKGFIISEKHL223P/0.bin", "").body, "purged")
		r.halt()
	}
	views, _ := filepath.Glob(filepath.Join(spool, "*"+seat.ViewSuffix))
	for _, view := range views {
		require.NoError(t, os.Remove(view))
	}
	w.rider(withSpool(spool), func(cfg *Config) { cfg.Bundle = bundle })
	require.NoFileExists(t, filepath.Join(spool, withholding.PurgesFile))
}

func TestTheLastReleasesBanHoldsUntilTheListHasCome(t *testing.T) {
	h := holdFilm(newWorld(t))
	h.halt()
	for _, name := range []string{withhold.FileName, withhold.FileName + ".copy"} {
		require.NoError(t, spool.RemoveFile(filepath.Join(h.spool, name)))
	}
	require.NoError(t, h.Tablet.spool.KeepTwins(withholding.BanFile, map[int]any{1: true, 2: h.cfg.Bundle.ShownKey()}))
	h.start()
	h.requireEnded("revoked")
	h.passSite()
	h.requirePlays()
	h.start()
	require.NoFileExists(t, filepath.Join(h.spool, withholding.BanFile))
}
