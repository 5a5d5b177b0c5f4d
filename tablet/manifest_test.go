package tablet

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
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
