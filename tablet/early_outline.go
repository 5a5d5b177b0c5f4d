package tablet

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// earlyOutlineLasts is ample for the download, which begins at once if it is needed.
const earlyOutlineLasts = 2 * time.Second

// earlyOutlines is the way to the origin for a start out of range. It asks for the title's outline in the look-up's
// round trip, and keeps that answer open for the download that follows.
type earlyOutlines struct {
	tablet *Tablet
	// open maps a manifest's title.Hash to an *earlyOutline.
	open sync.Map
}

type earlyOutline struct {
	cancellingBody
	// expiry closes it if no download takes it.
	expiry *time.Timer
}

// lookUp is the tablet's, for a title that is about to be played.
func (e *earlyOutlines) lookUp(ctx context.Context, name string) (signedLookup, error) {
	q := e.tablet.newQuestion(name)
	return race(ctx, e.tablet, 0, func(ctx context.Context, w way) (signedLookup, error) {
		return e.tablet.lookUpBy(ctx, e.wayFor(name, w), q)
	})
}

// wayFor spends cellular on an outline only if the tablet would do so anyway.
func (e *earlyOutlines) wayFor(name string, usual way) way {
	t := e.tablet
	t.mu.Lock()
	isInRange := t.radio != nil
	t.mu.Unlock()
	if usual != t.origin || isInRange || t.downloads.isOutlining() || e.mayHaveManifest(name) {
		return usual
	}
	return e
}

// mayHaveManifest does not decode the saved views' passes. A wrong yes costs only the round trip.
func (e *earlyOutlines) mayHaveManifest(name string) bool {
	isSaved := slices.ContainsFunc(e.tablet.names.passes(), func(p originapi.Pass) bool { return bytes.Contains(p, []byte(name)) })
	return isSaved || e.tablet.editions.find(func(known *edition) bool { return known.Name == name }) != nil
}

// Lookup implements way.
func (e *earlyOutlines) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	lasting, end := context.WithCancelCause(e.tablet.life)
	defer context.AfterFunc(ctx, func() { end(ctx.Err()) })()
	answer, outline, err := e.tablet.origin.LookupWithOutline(lasting, name, nonce)
	if outline == nil {
		end(nil)
		return answer, err
	}
	body := cancellingBody{outline, func() { end(nil) }}
	lookup, err := originapi.OpenLookup(e.tablet.cfg.Bundle, answer, name, nonce)
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	e.open.Store(lookup.Manifest, &earlyOutline{body, time.AfterFunc(earlyOutlineLasts, func() {
		e.open.Delete(lookup.Manifest)
		_ = body.Close()
	})})
	return answer, nil
}

// take gives a manifest's outline, which then ends with ctx, or nil if none is open.
func (e *earlyOutlines) take(ctx context.Context, manifest title.Hash) io.ReadCloser {
	value, _ := e.open.LoadAndDelete(manifest)
	early, isOpen := value.(*earlyOutline)
	if !isOpen || !early.expiry.Stop() {
		return nil
	}
	context.AfterFunc(ctx, early.cancel)
	return early
}
