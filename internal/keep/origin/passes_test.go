package origin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAPassFromAClockThatWasAheadIsRefused(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
	pass, err := originapi.Lookup{State: originapi.Live, Manifest: film.manifest, At: nextYear.Unix()}.Sign(c.Authority)
	require.NoError(t, err)
	err = readChunk(t, c.Client(c.Authority.Bundle), film.objects[0], originapi.Grounds{Track: film.track, Pass: pass})
	require.Equal(t, http.StatusNotFound, wire.Status(err))
}

func TestAReplacedVersionStaysClosedOnceItsTitleHasClosed(t *testing.T) {
	t.Parallel()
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
}

func TestANodeWithNoMajorityServesOnlyViewsThatHaveBegun(t *testing.T) {
	t.Parallel()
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
}
