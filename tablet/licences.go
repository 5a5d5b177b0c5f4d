package tablet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

const licencePath = "/licence"

// licenceRetry keeps a tablet whose requests fail within its allowance at the access point.
const licenceRetry = 500 * time.Millisecond

// licences passes on players' requests for DRM licences. Vendors charge for each, so the ways are tried in turn.
type licences struct {
	tablet *Tablet
	// overCellular is nil on a tablet that has not been told the server.
	overCellular *licence.Server
}

func (l *licences) serve(w http.ResponseWriter, r *http.Request) error {
	request, err := licence.Read(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), openTimeout)
	defer cancel()
	l.tablet.need.Renew(openTimeout)
	answer, err := l.ask(ctx, request)
	cause := err
	for err != nil && pause.For(ctx, licenceRetry) {
		cause = err // The last try may only be cut short.
		answer, err = l.ask(ctx, request)
	}
	if err != nil {
		return unavailable(w, fmt.Errorf("can't get a licence: %w", cause))
	}
	wire.SetType(w, wire.TypeBytes) // A browser must not run what another machine has sent.
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(answer.Status)
	_, _ = w.Write(answer.Body) // It fails only if the player has gone.
	return nil
}

// ask tries the access point in range, and then cellular. A refusal is not signed, so cellular has the last word on one.
func (l *licences) ask(ctx context.Context, request licence.Request) (licence.Answer, error) {
	t := l.tablet
	t.mu.Lock()
	inRange, hasCellular := t.radio, t.hasCellular() && l.overCellular != nil
	t.mu.Unlock()
	answer, err := licence.Answer{}, errNoAccessPoint
	if inRange != nil {
		ctx, cancel := context.WithTimeout(ctx, licence.Wait)
		defer cancel()
		answer, err = inRange.client.AskLicence(ctx, request)
	}
	isGranted := err == nil && answer.Status < http.StatusBadRequest
	if isGranted || !hasCellular {
		return answer, err
	}
	direct, failure := l.overCellular.Ask(ctx, request)
	switch {
	case failure == nil:
		return direct, nil
	case err == nil:
		return answer, nil
	}
	return answer, errors.Join(err, fmt.Errorf("over cellular: %w", failure))
}
