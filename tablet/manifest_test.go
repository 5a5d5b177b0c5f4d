package tablet

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAnAccessPointThatHasLostTheOriginIsGivenTheSignedManifestEvenAfterARestart(t *testing.T) {
	w := newWorld(t)
	w.ladder(60, 4)
	spool := t.TempDir()
	r := w.rider(withSpool(spool), withRoom(4)).goTo(w.ap(&fakeAP{}))
	top := w.call(http.MethodGet, r.address()+TitlePath("film"), "").Request.URL.Path
	r.halt()

	given := make(chan apapi.SignedManifest, 100)
	r = w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{manifest: func(_ *http.Request, m apapi.SignedManifest) (bool, error) {
		given <- m
		return true, nil
	}}))
	w.call(http.MethodGet, r.address()+top+"?mixed=0.50", "")
	require.NotEmpty(t, given)
	signed := <-given
	lookup, err := originapi.VerifyLookup(w.authority.Bundle, signed.Lookup)
	require.NoError(t, err)
	require.Equal(t, lookup.Manifest, title.Sum(signed.Manifest))
}

func TestAnAccessPointThatLosesTheOriginAfterTheLookIsGivenTheManifestAtItsFirstRefusal(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(3, 4)
		var lacking atomic.Bool
		lacking.Store(true)
		r := w.rider().goTo(w.ap(&fakeAP{unasked: &lacking, manifest: func(*http.Request, apapi.SignedManifest) (bool, error) {
			lacking.Store(false)
			return true, nil
		}}))
		r.play(r.watch(0), film, 0, 1)
		require.False(t, lacking.Load())
	})
}
