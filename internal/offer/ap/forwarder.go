package ap

import (
	"context"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
)

// forwarder passes tablets' questions and claims on to the origin.
type forwarder struct {
	*env
	upstream *upstream
	contacts *contacts
	embargo  *embargo
	guard    *wire.Guard
	list     *withhold.Holder
	// catchingUp has one look-up at a time fetch the list's changes.
	catchingUp *semaphore.Weighted
	// guides bounds those that are being passed on.
	guides *wire.Gate
}

// lookup passes a title look-up to the origin. The answer is signed, and is never cached.
func (e *forwarder) lookup(w http.ResponseWriter, r *http.Request) error {
	tie := originapi.TieFor(r)
	return e.passSignedOn(w, r, tie.Salt, func(ctx context.Context) ([]byte, error) {
		return e.upstream.origin.LookupFor(ctx, r.URL.Query().Get("name"), r.URL.Query().Get("nonce"), tie.Holder)
	})
}

func (e *forwarder) renewPass(w http.ResponseWriter, r *http.Request) error {
	grounds, err := originapi.ReadGrounds(r)
	if err != nil {
		return err
	}
	return e.passSignedOn(w, r, grounds.Salt, func(ctx context.Context) ([]byte, error) { return e.upstream.origin.RenewPass(ctx, grounds.Pass) })
}

// passSignedOn answers with what the origin signs for a viewer, and the viewer's salt.
func (e *forwarder) passSignedOn(w http.ResponseWriter, r *http.Request, salt []byte, ask func(context.Context) ([]byte, error)) error {
	var answer []byte
	err := e.upstream.askAsViewer(r.Context(), func(ctx context.Context) (err error) {
		answer, err = ask(ctx)
		return err
	})
	if err != nil {
		return passedOn(err)
	}
	lookup, _ := originapi.VerifyLookup(e.cfg.Credential.Bundle, answer) // The tablet may have later keys, and judges it too.
	err = e.vet(r, lookup, r.URL.Path == apapi.PathLookup)
	if err != nil {
		return err
	}
	e.embargo.noteLookup(r, lookup)
	return writeBytes(w, originapi.Pass(answer).WithSalt(salt))
}

func writeBytes(w http.ResponseWriter, b []byte) error {
	wire.SetType(w, wire.TypeBytes)
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	_, _ = w.Write(b) // The tablet may be gone.
	return nil
}

// passedOn keeps the origin's own refusal, and makes any other failure a 503. So it does a refusal of this
// access point's credential, which a tablet would take for one of its own.
func passedOn(err error) error {
	if wire.CredentialRefused(err) {
		return wire.Errorf(http.StatusServiceUnavailable, "the origin refuses this access point: %v", err)
	}
	if wire.Status(err) != 0 {
		return err
	}
	return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
}
