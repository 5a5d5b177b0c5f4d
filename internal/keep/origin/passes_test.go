package origin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAPassFromAClockThatWasAheadIsRefused(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
		pass, err := originapi.Lookup{State: originapi.Live, Manifest: film.manifest, At: nextYear.Unix()}.Sign(c.Authority)
		require.NoError(t, err)
		err = readChunk(t, c.Client(c.Authority.Bundle), film.objects[0], originapi.Grounds{Track: film.track, Pass: pass})
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}

func TestAReplacedVersionStaysClosedOnceItsTitleHasClosed(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		for i, name := range []string{"withdrawn", "postponed"} {
			seed := uint64(10 * i)
			wrong := releaseOf(t, c, name, objectsOf(seed), originapi.Licence{})
			second := releaseOf(t, c, name, objectsOf(seed+1), originapi.Licence{})
			wrong.requireStatus(http.StatusOK)
			if name == "withdrawn" {
				_, err := c.Operator.Withdraw(t.Context(), name)
				require.NoError(t, err)
			} else {
				releaseOf(t, c, name, second.objects, from(nextYear))
			}
			third := releaseOf(t, c, name, objectsOf(seed+2), from(time.Time{}))
			wrong.requireStatus(http.StatusNotFound)
			releaseOf(t, c, name, objectsOf(seed+3), originapi.Licence{})
			wrong.requireStatus(http.StatusNotFound)
			third.requireStatus(http.StatusOK)
		}
	})
}

func TestANodeWithNoMajorityServesOnlyViewsThatHaveBegun(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		film := releaseOf(t, c, "film", objectsOf(1), originapi.Licence{})
		view := beginView(t, c, "film")
		passless := c.Client(c.Authority.Bundle, 0)
		require.NoError(t, readChunk(t, passless, film.objects[0], originapi.Grounds{}))
		c.Stop(1)
		c.Stop(2)
		for _, path := range []string{originapi.PathChunks + film.objects[0].Hash.String(), originapi.PathBlobs + film.manifest.String()} {
			require.Eventually(t, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				resp, err := c.Client(c.Authority.Bundle, 0).Do(ctx, originapi.Request{Method: http.MethodHead, Path: path})
				if err == nil {
					resp.Body.Close()
				}
				return err != nil
			}, 10*time.Second, 100*time.Millisecond, path)
		}
		require.Error(t, readChunk(t, passless, film.objects[1], originapi.Grounds{}))
		require.NoError(t, readChunk(t, c.Client(c.Authority.Bundle, 0), film.objects[1], view))
	})
}

// Each pass here is made with the old key, as a thief of that could.
func TestAfterARotationOnlyAPassThatTheCatalogueBearsOutIsRenewed(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, keys, ctx := origintest.New(t, 1), t.TempDir(), t.Context()
		old, err := trust.Init(keys)
		require.NoError(t, err)
		serveWith := func(authority *trust.Authority) {
			c.Authority, c.Configs[0].Authority = authority, authority
			c.Operator = c.Client(c.Credential(trust.RoleOperator, "desk"))
			c.StartAll()
		}
		serveWith(old)
		versions, seed := map[string]release{}, uint64(0)
		for name, dates := range map[string]originapi.Licence{
			"open": undated, "withdrawn": undated, "replaced": undated, "postponed": undated, "purged": undated,
			"embargoed": from(nextYear), "withdrawn under embargo": from(nextYear), "rough cut": from(nextYear),
		} {
			seed++
			versions[name] = releaseOf(t, c, name, objectsOf(seed), dates)
		}
		releaseOf(t, c, "replaced", objectsOf(20), from(nextYear))
		releaseOf(t, c, "rough cut", objectsOf(21), from(time.Time{}))
		releaseOf(t, c, "postponed", versions["postponed"].objects, from(nextYear))
		require.NoError(t, c.Operator.WithdrawEach(ctx, []string{"withdrawn", "purged", "withdrawn under embargo"}, func(string, originapi.Title) {}))
		_, err = c.Operator.Purge(ctx, "purged")
		require.NoError(t, err)
		closed := time.Now()
		for range 3 {
			c.Stop(0)
			serveWith(advanced(t, keys))
		}

		tablet := c.Client(c.Credential(trust.RoleTablet, "bus"))
		renew := func(signer *trust.Authority, name string, at time.Time) (originapi.Pass, error) {
			pass, err := originapi.Lookup{Name: name, Nonce: "nonce", State: originapi.Live, Manifest: versions[name].manifest, At: at.Unix()}.Sign(signer)
			require.NoError(t, err)
			return tablet.RenewPass(ctx, pass)
		}
		requireRefused := func(signer *trust.Authority, name string, at time.Time) {
			_, err := renew(signer, name, at)
			require.Equal(t, http.StatusGone, wire.Status(err), name)
		}
		for _, name := range []string{"withdrawn", "replaced", "postponed"} {
			pass, err := renew(old, name, nextYear)
			require.NoError(t, err, name)
			require.NoError(t, readChunk(t, tablet, versions[name].objects[0], originapi.Grounds{Track: versions[name].track, Pass: pass}), name)
			lookup, err := pass.Verify(c.Authority.Bundle)
			require.NoError(t, err)
			require.LessOrEqual(t, lookup.At, closed.Unix(), name)
			_, err = originapi.OpenLookup(c.Authority.Bundle, pass, name, "nonce")
			require.Error(t, err, "no view can begin by it")
		}
		for _, name := range []string{"purged", "embargoed", "withdrawn under embargo", "rough cut"} {
			requireRefused(old, name, closed)
		}
		requireRefused(old, "open", closed.Add(-originapi.PassLife))
		foreign, err := trust.NewAuthority()
		require.NoError(t, err)
		requireRefused(foreign, "withdrawn", closed)
	})
}
