package ap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// enrolPatience lets an access point be switched on a little before its backhaul or the origin.
	enrolPatience = time.Minute
	// One that has a credential can wait, so it tries a new token only briefly, and then pauses for
	// a random part of renewPause. A whole fleet may be doing so while the origin is down.
	renewPatience = 5 * time.Second
	renewPause    = time.Minute
)

// Enrolment says where an access point's credential is, and how to get one.
type Enrolment struct {
	// Path is the credential's file.
	Path    string
	Origins []string
	// BundlePath is needed only if there is no credential, or the token is another cluster's.
	BundlePath string
	// Token may be empty, or the one that the credential came from.
	Token trust.Token
}

// Run calls serve with the credential until ctx ends. If there is none that can be read, it first
// exchanges the token for one. Otherwise a new token is tried meanwhile, so that serving does not
// wait for the origin, and serve is ended and called again with what that gives.
func (e Enrolment) Run(ctx context.Context, serve func(context.Context, *trust.Credential) error) error {
	if !e.tokenIsNew() {
		e.Token = cmp.Or(trust.PendingToken(e.Path), e.Token)
	}
	credential, err := trust.LoadCredential(e.Path)
	if err != nil {
		credential, err = e.replace(ctx, err)
		if err != nil {
			return err
		}
		return serve(ctx, credential)
	}
	if !e.tokenIsNew() {
		return serve(ctx, credential)
	}
	first, end := context.WithCancel(ctx)
	defer end()
	renewed := make(chan *trust.Credential, 1)
	go func() { renewed <- e.renew(first, credential.Bundle, end) }()
	err = serve(first, credential)
	end()
	next := <-renewed
	if err != nil || next == nil || ctx.Err() != nil {
		return err
	}
	return serve(ctx, next)
}

// replace enrols an access point whose credential could not be loaded, for the given cause.
func (e Enrolment) replace(ctx context.Context, cause error) (*trust.Credential, error) {
	_, err := os.Stat(e.Path)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		cause = fmt.Errorf("there is no credential at %s", e.Path)
	}
	if e.Token == "" || e.BundlePath == "" || !missing && !e.tokenIsNew() {
		return nil, fmt.Errorf("%w: enrolling needs a new --token, and the cluster's trust file in --trust", cause)
	}
	credential, err := e.enrol(ctx, nil, enrolPatience)
	if wire.Status(err) == http.StatusForbidden {
		return nil, fmt.Errorf("%w, and enrolling failed, so it needs a new --token: %w", cause, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w, and enrolling failed: %w", cause, err)
	}
	return credential, nil
}

// renew tries the token until the origin has answered. If that gives a credential, it calls done.
func (e Enrolment) renew(ctx context.Context, bundle *trust.Bundle, done func()) *trust.Credential {
	for tries := 0; ; tries++ {
		credential, err := e.enrol(ctx, bundle, renewPatience)
		switch {
		case err == nil:
			slog.Info("the token gave a new credential; starting again with it", "name", credential.Name)
			done()
			return credential
		case ctx.Err() != nil:
			return nil
		case wire.Status(err) == http.StatusForbidden || errors.Is(err, errOtherRole):
			slog.Warn("the token is of no use, so the stored credential stays", "error", err)
			return nil
		case tries == 0:
			slog.Warn("the token has not been exchanged yet; the stored credential is used meanwhile", "error", err)
		}
		pause.For(ctx, rand.N(min(renewPatience*time.Duration(tries+1), renewPause)))
	}
}

var errOtherRole = errors.New("the token is not an access point's")

// enrol exchanges the token, and saves what it gives. It trusts BundlePath if that is set, and otherwise bundle.
func (e Enrolment) enrol(ctx context.Context, bundle *trust.Bundle, patience time.Duration) (_ *trust.Credential, err error) {
	if e.BundlePath != "" {
		bundle, err = trust.LoadBundle(e.BundlePath)
		if err != nil {
			return nil, err
		}
	}
	bundle = bundle.Public() // It must catch up apart from the running daemon's, whose credential may be revoked.
	application, err := trust.Apply(e.Path, e.Token)
	if err != nil {
		return nil, err
	}
	// Nothing is known of the backhaul yet, and these few bytes lose nothing by going in small packets.
	origin := originapi.New(e.Origins, bundle, originapi.Options{Dial: dialWithin(leastPackets), Patience: patience, Keys: bundle})
	defer origin.Close()
	credential, err := origin.Apply(ctx, bundle, application)
	if err != nil {
		return nil, err
	}
	if credential.Role != trust.RoleAP {
		application.End()
		return nil, fmt.Errorf("%w, but that of %s", errOtherRole, credential.Subject())
	}
	err = application.Granted(credential)
	if err != nil {
		return nil, err
	}
	_ = durable.WriteFile(e.usedPath(), []byte(e.Token.Digest()), 0o600) // Without it, each start asks the origin.
	return credential, nil
}

// usedPath holds the digest of the token that the credential came from, since it often stays in the settings.
func (e Enrolment) usedPath() string { return e.Path + ".token" }

func (e Enrolment) tokenIsNew() bool {
	used, _ := diskcall.ReadOptional(e.usedPath()) // If it can't be read, the origin knows.
	return e.Token != "" && string(used) != e.Token.Digest()
}
