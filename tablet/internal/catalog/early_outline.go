package catalog

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
)

// earlyOutlineLasts is ample for the download, which begins at once if it is needed.
const earlyOutlineLasts = 2 * time.Second

// earlyOutlines is the way to the origin for a start out of range. It asks for the title's outline in the look-up's
// round trip, and keeps that answer open for the download that follows.
type earlyOutlines struct {
	*lookups
	life     context.Context //nolint:containedctx // the tablet's
	editions *edition.Cache
	// savedPasses gives those of the saved views, and isOutlining reports any outline on its way.
	savedPasses func() []originapi.Pass
	isOutlining func() bool
	isForeseen  func(name string) bool
	// open maps a manifest's title.Hash to an *earlyOutline.
	open sync.Map
}

type earlyOutline struct {
	io.ReadCloser
	cancel context.CancelFunc
	// expiry closes it if no download takes it.
	expiry *time.Timer
}

// lookUp is the tablet's, for a title that is about to be played.
func (e *earlyOutlines) lookUp(ctx context.Context, name string) (signedLookup, error) {
	q := e.newQuestion(name)
	var headStart time.Duration
	if e.isForeseen(name) {
		headStart = manifestHeadStart
	}
	return link.LookUp(ctx, e.links, headStart, func(ctx context.Context, w link.Way) (signedLookup, error) {
		return e.lookUpBy(ctx, e.wayFor(name, w), q)
	})
}

// wayFor spends cellular on an outline only if the tablet would do so anyway.
func (e *earlyOutlines) wayFor(name string, usual link.Way) link.Way {
	if usual != e.links.Origin || e.links.InRange() != nil || e.isOutlining() || e.mayHaveManifest(name) {
		return usual
	}
	return e
}

// mayHaveManifest does not decode the saved views' passes. A wrong yes costs only the round trip.
func (e *earlyOutlines) mayHaveManifest(name string) bool {
	isSaved := slices.ContainsFunc(e.savedPasses(), func(p originapi.Pass) bool { return bytes.Contains(p, []byte(name)) })
	return isSaved || e.editions.Find(func(known *edition.Edition) bool { return known.Name == name }) != nil
}

// Lookup implements way.
func (e *earlyOutlines) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	lasting, end := context.WithCancelCause(e.life)
	defer context.AfterFunc(ctx, func() { end(ctx.Err()) })()
	answer, outline, err := e.links.Origin.LookupWithOutline(lasting, name, nonce)
	if outline == nil {
		end(nil)
		return answer, err
	}
	cancel := func() { end(nil) }
	body := link.WithCancel(outline, cancel)
	lookup, err := originapi.OpenLookup(e.bundle, answer, name, nonce)
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	e.open.Store(lookup.Manifest, &earlyOutline{body, cancel, time.AfterFunc(earlyOutlineLasts, func() {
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
