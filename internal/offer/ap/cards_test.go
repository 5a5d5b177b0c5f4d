package ap

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestACachedCardIsNotGivenOnceItsTitleHasClosed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o)
		here := s.site(0)
		for range 2 {
			_, err := s.blobAt(here, nil, s.card.Hash)
			require.NoError(t, err)
		}
		s.with(func() { delete(s.objects, originapi.PathBlobs+s.card.Hash.String()) })
		for _, pass := range []originapi.Pass{nil, s.passFor("other")} {
			_, err := s.blobAt(here, pass, s.card.Hash)
			require.Equal(t, http.StatusNotFound, wire.Status(err))
		}
	})
}

func TestWithNoOriginACachedCardNeedsThePassOfItsOwnTitle(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newLeasedStreet(o, 1)
		holder, here := s.open(1, s.granting), s.open(0, s.granting, farApart)
		eventually(t, func() bool { return s.isKeptAt(holder) })
		s.refusal.Store(http.StatusServiceUnavailable)
		eventually(t, func() bool { return !here.upstream.connected() })
		_, err := s.blobAt(here, s.passFor("a"), s.card.Hash)
		require.NoError(t, err)
		holder.stop()

		for _, pass := range []originapi.Pass{nil, s.passFor("other")} {
			_, err = s.blobAt(here, pass, s.card.Hash)
			require.Error(t, err)
		}
		card, err := s.blobAt(here, s.passFor("a"), s.card.Hash)
		require.NoError(t, err)
		require.Equal(t, s.card.Data, card)
	})
}
