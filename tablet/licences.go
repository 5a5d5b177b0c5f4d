package tablet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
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

// licenceResult is what one way has brought.
type licenceResult struct {
	licence.Answer
	err error
}

func (r licenceResult) isGranted() bool { return r.err == nil && r.Status < http.StatusBadRequest }

// ask tries the access point in range, and then cellular. A slow access point is still heard meanwhile, since it may be
// the server that is slow. A refusal is not signed, so cellular has the last word on one.
func (l *licences) ask(ctx context.Context, request licence.Request) (licence.Answer, error) {
	t := l.tablet
	t.mu.Lock()
	inRange, hasCellular := t.radio, t.hasCellular() && l.overCellular != nil
	t.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, licence.Wait)
	roadside := licenceResult{err: errNoAccessPoint}
	var asking sync.WaitGroup
	asking.Go(func() {
		defer endHeadStart()
		if inRange != nil {
			roadside.Answer, roadside.err = inRange.client.AskLicence(ctx, request)
		}
		if roadside.isGranted() {
			cancel()
		}
	})
	<-headStart.Done()
	var failure error
	if hasCellular && ctx.Err() == nil {
		direct, err := l.overCellular.Ask(ctx, request)
		if err == nil {
			return direct, nil
		}
		failure = fmt.Errorf("over cellular: %w", err)
	}
	asking.Wait()
	if roadside.err != nil {
		return roadside.Answer, errors.Join(roadside.err, failure)
	}
	return roadside.Answer, nil
}
