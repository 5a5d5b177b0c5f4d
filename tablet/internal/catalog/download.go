package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/link"
)

const (
	// DownloadOutlasts is how long a download goes on, or its result is kept, after its last caller has left. It
	// covers the pause before a player's next try, and is the most that a passenger who has gone wastes.
	DownloadOutlasts = 10 * time.Second
	// blobSilence ends a transfer that brings nothing. The next goes on from the same byte.
	blobSilence = 6 * time.Second
	// comingWithin is how lately a download must have had bytes to be worth a longer wait. It covers a transfer that falls silent, and a new join.
	comingWithin = blobSilence + 4*time.Second
)

var errStillComing = errors.New("it is coming slowly")

// downloads fetches manifests and lists. On a slow link one takes longer than a player waits, so it outlives its caller.
type downloads struct {
	life    context.Context //nolint:containedctx // the tablet's
	links   *link.Links
	renewer *renewer
	early   *earlyOutlines

	mu   sync.Mutex
	open map[wantedBlob]*download
	// unfinished is the last download that was ended half way. The next one of that blob goes on from there.
	unfinished *download
}

// A wantedBlob is the bytes that have a digest or, for a manifest whose outline will do, that.
type wantedBlob struct {
	digest    title.Hash
	orOutline bool
	// isLeased marks the manifest of a view that begins by a lease.
	isLeased bool
}

// followsLookUp reports the manifest of a view that begins by the origin's own answer.
func (w wantedBlob) followsLookUp() bool { return w.orOutline && !w.isLeased }

func (w wantedBlob) is(b []byte) bool {
	return title.Sum(b) == w.digest || w.orOutline && title.IsOutlineOf(b, w.digest)
}

type download struct {
	want wantedBlob
	// The lock of downloads guards these.
	callers int
	left    time.Time

	// What the radio and cellular have brought is kept apart, so that neither can spoil the other's.
	overRadio, overCellular partialBlob

	cancel context.CancelFunc
	// done is closed once bytes or err is set.
	done  chan struct{}
	bytes []byte
	err   error
}

// takeOver begins with what a download that has been told to end has brought.
func (d *download) takeOver(earlier *download) {
	<-earlier.done
	if errors.Is(earlier.err, context.Canceled) { // Only then have both of its transfers ended.
		d.overRadio.bytes, d.overCellular.bytes = earlier.overRadio.bytes, earlier.overCellular.bytes
	}
}

// blob waits for the bytes that have a digest.
func (all *downloads) blob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return all.await(ctx, wantedBlob{digest: digest}, nil)
}

// await waits for a blob. The pass is that of a view that has begun, or nil.
func (all *downloads) await(ctx context.Context, want wantedBlob, pass originapi.Pass) ([]byte, error) {
	d := all.join(want, pass)
	defer all.leave(want, d)
	select {
	case <-d.done:
		return d.bytes, d.err
	case <-ctx.Done():
	}
	if d.overRadio.isComing() || d.overCellular.isComing() {
		return nil, fmt.Errorf("%w: %w", errStillComing, ctx.Err())
	}
	return nil, fmt.Errorf("it has not all come yet: %w", ctx.Err())
}

func (all *downloads) join(want wantedBlob, pass originapi.Pass) *download {
	all.mu.Lock()
	defer all.mu.Unlock()
	d := all.open[want]
	if d == nil {
		ctx, cancel := context.WithCancel(all.life)
		d = &download{want: want, cancel: cancel, done: make(chan struct{})}
		d.overRadio.digest, d.overCellular.digest = want.digest, want.digest
		d.overCellular.orOutline = want.orOutline
		all.open[want] = d
		earlier := all.takeUnfinished(want)
		go func() {
			defer close(d.done)
			if earlier != nil {
				d.takeOver(earlier)
			}
			d.bytes, d.err = all.fetch(ctx, d, pass)
		}()
	}
	d.callers++
	return d
}

// takeUnfinished gives nil unless that download was of the same blob.
func (all *downloads) takeUnfinished(want wantedBlob) *download {
	d := all.unfinished
	if d == nil || d.want != want {
		return nil
	}
	all.unfinished = nil
	return d
}

func (all *downloads) leave(want wantedBlob, d *download) {
	all.mu.Lock()
	defer all.mu.Unlock()
	d.callers--
	d.left = time.Now()
	time.AfterFunc(DownloadOutlasts, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if d.callers == 0 && time.Since(d.left) >= DownloadOutlasts && all.open[want] == d {
			select {
			case <-d.done:
			default:
				all.unfinished = d
			}
			d.cancel()
			delete(all.open, want)
		}
	})
}

// isOutlining reports whether any outline is on its way, or has just come.
func (all *downloads) isOutlining() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for want := range all.open {
		if want.orOutline {
			return true
		}
	}
	return false
}

// fetch shows a fresh look-up's pass only once the title has closed, since a request without one may share an access point's copy.
func (all *downloads) fetch(ctx context.Context, d *download, pass originapi.Pass) ([]byte, error) {
	var needsPass atomic.Bool
	needsPass.Store(!d.want.followsLookUp())
	return link.Race(ctx, all.links, manifestHeadStart, func(ctx context.Context, w link.Way) ([]byte, error) {
		var shown originapi.Pass
		if needsPass.Load() {
			shown = all.renewer.orRenewed(d.want.digest, pass)
		}
		b, err := all.fetchBy(ctx, w, d, shown)
		if wire.Status(err) == http.StatusNotFound {
			needsPass.Store(true)
		}
		return b, err
	})
}

func (all *downloads) fetchBy(ctx context.Context, w link.Way, d *download, pass originapi.Pass) ([]byte, error) {
	accessPoint, isRadio := w.(*apapi.Client)
	if isRadio && pass != nil {
		return d.overRadio.finish(ctx, func(ctx context.Context, digest title.Hash, from int64) (io.ReadCloser, error) {
			return accessPoint.OpenBlobByPass(ctx, pass, digest, from)
		})
	}
	if isRadio {
		return d.overRadio.finish(ctx, accessPoint.OpenBlob)
	}
	return d.overCellular.finish(ctx, func(ctx context.Context, _ title.Hash, from int64) (io.ReadCloser, error) {
		return all.openAtOrigin(ctx, d.overCellular.wantedBlob, pass, from)
	})
}

func (all *downloads) openAtOrigin(ctx context.Context, want wantedBlob, pass originapi.Pass, from int64) (io.ReadCloser, error) {
	if want.orOutline && from == 0 {
		early := all.early.take(ctx, want.digest)
		if early != nil {
			return early, nil
		}
	}
	request := originapi.Grounds{Pass: pass}.Request(originapi.PathBlobs + want.digest.String())
	if want.orOutline {
		request.Path += "?" + originapi.ParameterOutline
	}
	if from > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	answer, err := all.links.Origin.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

// partialBlob is the start of a blob, not yet verified.
type partialBlob struct {
	wantedBlob
	bytes bytes.Buffer
	// heard is when bytes last came, or nil.
	heard atomic.Pointer[time.Time]
	// silence is the watchdog of the transfer under way.
	silence *time.Timer
}

// finish fetches the rest, and keeps what it gets of that if it fails.
func (p *partialBlob) finish(ctx context.Context, open func(context.Context, title.Hash, int64) (io.ReadCloser, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	had := int64(p.bytes.Len())
	body, err := open(ctx, p.digest, had)
	if wire.Status(err) == http.StatusRequestedRangeNotSatisfiable {
		p.bytes.Reset()
	}
	if err != nil {
		return nil, err
	}
	defer body.Close()
	p.silence = time.AfterFunc(blobSilence, cancel)
	defer p.silence.Stop()
	_, err = io.Copy(p, io.LimitReader(body, apapi.MaxBlobBytes-had))
	switch {
	case p.is(p.bytes.Bytes()):
		return p.bytes.Bytes(), nil
	case err != nil:
		return nil, err
	}
	p.bytes.Reset()
	return nil, fmt.Errorf("blob %s: %w", p.digest, title.ErrWrongBytes)
}

func (p *partialBlob) Write(b []byte) (int, error) {
	p.silence.Reset(blobSilence)
	p.heard.Store(new(time.Now()))
	return p.bytes.Write(b)
}

func (p *partialBlob) isComing() bool {
	heard := p.heard.Load()
	return heard != nil && time.Since(*heard) < comingWithin
}

// A ResumableBlob is a download from access points that goes on from the same byte at the next try. One task uses it at a time.
type ResumableBlob struct{ coming partialBlob }

// Finish gives the bytes that have a digest.
func (r *ResumableBlob) Finish(ctx context.Context, from *apapi.Client, digest title.Hash) ([]byte, error) {
	if r.coming.digest != digest {
		r.coming = partialBlob{wantedBlob: wantedBlob{digest: digest}}
	}
	b, err := r.coming.finish(ctx, from.OpenBlob)
	if err == nil {
		r.coming = partialBlob{}
	}
	return b, err
}
