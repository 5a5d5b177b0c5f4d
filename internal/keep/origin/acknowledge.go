package origin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// acknowledging serves a request whose answer may tell its caller that a change is in force.
func acknowledging[In, Out any](c *commandRunner, of kind[In], run func(*http.Request, In) (Out, error)) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in In
		err := wire.JSON.Read(r, of.limit, &in)
		if err != nil {
			return err
		}
		out, err := run(r, in)
		if err != nil {
			return err
		}
		var wait time.Duration
		if claimed, _ := any(out).(originapi.Claimed); of.leases != nil && claimed.Holder == "" { // One with a holder acknowledges nothing.
			err = c.syncer.syncOwnWrites(r.Context())
			wait = of.leases(c.catalogue.Leases, in)
		}
		if err != nil {
			return err
		}
		return Acknowledge(w, r, wait, out)
	}
}

// Acknowledge is the one place that keeps an answer back until no lease contradicts its change, or else says how long that is.
func Acknowledge(w http.ResponseWriter, r *http.Request, wait time.Duration, answer any) error {
	if wait > 0 && prefersAsync(r) {
		tellWait(w, wait)
		wire.SetType(w, wire.JSON.Type)
		w.WriteHeader(http.StatusAccepted)
	} else if !holdBack(r.Context(), wait) {
		return wire.Errorf(http.StatusServiceUnavailable, "the change is committed, but a lease may still contradict it")
	}
	return wire.JSON.Write(w, answer)
}

func prefersAsync(r *http.Request) bool {
	return httpguts.HeaderValuesContainsToken(r.Header["Prefer"], originapi.PreferAsync)
}

// LeasesEnd is part of Host.
func (c *commandRunner) LeasesEnd() time.Time { return time.Now().Add(c.catalogue.Leases.WaitForAll()) }

func tellWait(w http.ResponseWriter, wait time.Duration) {
	if wait > 0 {
		w.Header().Set(originapi.HeaderSettles, fmt.Sprintf("%.3f", math.Ceil(wait.Seconds()*1000)/1000))
	}
}

// serveTitle tells of the wait too, since a publisher that finds its work done by another takes the entry for its answer.
func (b *titleBrowser) serveTitle(w http.ResponseWriter, r *http.Request) error {
	entry, err := b.oneTitle(r)
	if err != nil {
		return err
	}
	tellWait(w, b.catalogue.Leases.WaitForTitle(entry.Name))
	return wire.JSON.Write(w, entry)
}

// holdBack reports whether the time has passed before ctx ended.
func holdBack(ctx context.Context, wait time.Duration) bool {
	for end := time.Now().Add(wait); time.Now().Before(end); wire.Progress(ctx) {
		if !pause.For(ctx, min(time.Until(end), time.Second)) {
			return false
		}
	}
	return true
}

// recordPublished enters a version in the history, once it may be acknowledged.
func (p *publisher) recordPublished(ctx context.Context, manifest *title.Manifest) {
	if p.config.History == nil {
		return
	}
	err := p.commands.syncer.syncOwnWrites(ctx)
	switch wait := p.catalogue.Leases.WaitForTitle(manifest.Name); {
	case err != nil:
	case wait == 0:
		p.record(history.Published, manifest)
	default:
		time.AfterFunc(wait, func() { p.record(history.Published, manifest) })
	}
}
