package tablet

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/tablet/internal/link"
)

// rotation is a cluster's keys, and an access point through which they sign look-ups.
type rotation struct {
	w      *world
	folder *trust.Folder
	signer atomic.Pointer[trust.Authority]
	site   *fakeAP
}

func newRotation(t *testing.T) *rotation {
	t.Helper()
	keys := t.TempDir()
	first, err := trust.Init(keys)
	require.NoError(t, err)
	c := &rotation{w: newWorld(t)}
	c.w.authority = first
	c.signer.Store(first)
	c.folder, err = trust.OpenFolder(keys)
	require.NoError(t, err)
	c.site = c.w.ap(&fakeAP{lookup: func(rw http.ResponseWriter, r *http.Request) {
		c.w.mu.Lock()
		defer c.w.mu.Unlock()
		answer := c.w.current["film"]
		answer.Name, answer.Nonce, answer.At = r.FormValue("name"), r.FormValue("nonce"), time.Now().Unix()
		signed, _ := answer.Sign(c.signer.Load())
		_, _ = rw.Write(signed)
	}})
	return c
}

// advance takes a step, which the tablet learns.
func (c *rotation) advance(r *rider) {
	_, err := c.folder.Advance()
	require.NoError(c.w, err)
	c.signer.Store(c.folder.Authority)
	path := filepath.Join(r.cfg.Spool, keysFile)
	saveSteps(c.w.T, path, c.folder.Authority.Bundle.Steps())
	trust.NewFollower(r.cfg.Bundle, path, nil)
	r.keysChanged()
}

func TestAViewsPassOutlastsARotation(t *testing.T) {
	for _, name := range []string{"in memory", "only saved"} {
		t.Run(name, func(t *testing.T) {
			c, spool := newRotation(t), t.TempDir()
			w := c.w
			w.film(3, 4)
			start := func() *rider {
				return w.rider(withSpool(spool), func(cfg *Config) { cfg.Bundle = w.authority.Bundle.Public() })
			}
			r := start().goTo(c.site)
			w.call(http.MethodGet, r.address()+TitlePath("film"), "")
			id := r.seats.Own.Views.Describe()[0].ID
			if name == "only saved" {
				r.halt()
				r = start().goTo(c.site)
			}
			c.advance(r)
			c.advance(r)
			require.Eventually(t, func() bool {
				files, _ := spooled(spool, "passes")
				return len(files) == 1
			}, 10*time.Second, 5*time.Millisecond, "no pass was renewed")
			c.advance(r)

			requireGood := func(r *rider) {
				lookup, err := r.viewAt(id).edition.Pass().Verify(r.cfg.Bundle)
				require.NoError(t, err)
				require.Equal(t, originapi.Live, lookup.State)
			}
			requireGood(r)
			r.halt()
			requireGood(start())
		})
	}
}

func saveSteps(t *testing.T, path string, steps []trust.Signed) {
	t.Helper()
	learned, err := json.Marshal(map[string][]trust.Signed{"Steps": steps})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, learned, 0o600))
}

func TestARefusedTabletAsksOnceInARoundOfRenewals(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := newRotation(t)
		w := c.w
		w.film(3, 4)
		var asked atomic.Int32
		w.origin = w.serve(w.credential(trust.RoleOrigin), wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
			if r.URL.Path == originapi.PathLookup {
				asked.Add(1)
			}
			return wire.Errorf(http.StatusUnauthorized, "watching needs a tablet's credential")
		}))
		spool, own := t.TempDir(), func(cfg *Config) { cfg.Bundle = w.authority.Bundle.Public() }
		r := w.rider(withSpool(spool), own).goTo(c.site)
		w.call(http.MethodGet, r.address()+TitlePath("film"), "")
		r.halt()
		c.advance(r)
		c.advance(r)
		cfg := r.cfg
		withCellular(w)(&cfg)
		refused, err := New(cfg) // It begins no round by itself until it is run.
		require.NoError(t, err)
		refused.links.NoteOriginsAnswer(wire.Errorf(http.StatusUnauthorized, "it is a stranger"))
		require.False(t, refused.catalog.RenewPasses(r.limit()))
		require.EqualValues(t, 1, asked.Swap(0))

		running, stop := context.WithTimeout(t.Context(), 10*link.LookupRetry)
		defer stop()
		require.NoError(t, refused.Run(running))
		require.LessOrEqual(t, asked.Load(), int32(2), "its start and its keys' follower each begin a round")
	})
}

func TestARevokedTabletThatCannotBeRenewedIsToldSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, spool := newRotation(t), t.TempDir()
		w := c.w
		w.origin = w.serve(w.credential(trust.RoleOrigin), wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
			if r.URL.Path == originapi.PathRenew {
				return revocationOf(withholdtest.New(c.folder.Authority, "first"), "tablet/bus")
			}
			return wire.Errorf(http.StatusUnauthorized, "watching needs a tablet's credential")
		}))
		enrolled, err := w.authority.TabletBundle("bus")
		require.NoError(t, err)
		for range 2 {
			_, err = c.folder.Advance()
			require.NoError(t, err)
		}
		saveSteps(t, filepath.Join(spool, keysFile), c.folder.Authority.Bundle.Steps())
		r := w.rider(withSpool(spool), withCellular(w), func(c *Config) { c.Bundle = enrolled })
		require.Eventually(t, r.withheld.IsBanned, longEnough, 10*time.Millisecond)
		got := w.call(http.MethodGet, r.address()+TitlePath("film"), "")
		require.Equal(t, http.StatusServiceUnavailable, got.StatusCode)
		require.Contains(t, got.body, "revoked")
		require.ErrorContains(t, r.ready(t.Context()), "revoked")
	})
}
