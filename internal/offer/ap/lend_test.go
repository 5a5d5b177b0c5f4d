package ap

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/offer/manifestdir"
)

func TestAnUntrustedBorrowerTakesNoTurnAtTheDisk(t *testing.T) {
	t.Parallel()
	s := newLeasedStreet(newOrigin(t))
	hasQueued := false
	lender := &leases{embargo: s.site(0, s.granting).leases.embargo, lending: wire.NewGate(0, 0, func() { hasQueued = true })}
	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("item", manifestdir.Item{Manifest: s.manifest.Hash}.String())
	require.NoError(t, lender.lend(answer, request))
	require.Equal(t, http.StatusNotFound, answer.Code)
	require.False(t, hasQueued)
}
