package ap

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
)

// licences passes tablets' requests for DRM licences to the operator's server. It needs no origin.
type licences struct {
	server   *licence.Server
	contacts *contacts
	turns    *wire.Gate
}

func (l licences) pass(r *http.Request, request licence.Request) (none licence.Answer, err error) {
	c, open := l.contacts.of(r)
	switch {
	case l.server == nil:
		return none, wire.Errorf(http.StatusNotFound, "the access point has no --licence-server")
	case !open || !c.forwarder.begin(r.Context(), 1):
		return none, wire.Errorf(http.StatusTooManyRequests, "a tablet may ask for about one licence a second")
	}
	defer c.forwarder.end()
	ctx, cancel := context.WithTimeout(r.Context(), licence.MostWait)
	defer cancel()
	err = l.turns.Enter(ctx)
	if err != nil {
		return none, passedOn(err)
	}
	defer l.turns.Leave()
	answer, err := l.server.Ask(ctx, request)
	if err != nil {
		return none, passedOn(err)
	}
	return answer, nil
}
