package ap

import (
	"context"
	"net/http"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Blobs pass no admission, so these keep them from taking the radio from chunks that did.
const (
	// blobsPerTablet is an atlas, and the manifests of a passenger who is browsing.
	blobsPerTablet = 8
	// blobsOfRadio is the most of the radio that blobs of bulk take. It still brings one tablet a
	// city's atlas within one short contact.
	blobsOfRadio = 0.25
	// blobBurst lets the manifest of a film of ordinary length go at once.
	blobBurst = promptBytes
)

// A blobAllowance is what one connection may take of blobs.
type blobAllowance struct {
	open *semaphore.Weighted
	link *rate.Limiter
}

func newBlobAllowance(linkRate float64) *blobAllowance {
	return &blobAllowance{open: semaphore.NewWeighted(blobsPerTablet), link: rate.NewLimiter(rate.Limit(linkRate), blobBurst)}
}

func (cs *contacts) blobAllowance(r *http.Request) *blobAllowance {
	c, open := cs.of(r)
	if !open { // Nothing can be sent any more.
		return newBlobAllowance(cs.linkRate)
	}
	return c.blobs
}

// paceBlob holds an answer to its tablet's rate, and one of bulk to its part of the radio too.
func (s *blobServer) paceBlob(ctx context.Context, w http.ResponseWriter, allowance *blobAllowance, bulk bool) http.ResponseWriter {
	w = &pacedWriter{ResponseWriter: w, ctx: ctx, limiter: allowance.link}
	if bulk {
		w = &pacedWriter{ResponseWriter: w, ctx: ctx, limiter: s.blobs.radio}
	}
	return w
}

// A pacedWriter takes writes of up to its limiter's burst.
type pacedWriter struct {
	http.ResponseWriter
	ctx     context.Context //nolint:containedctx // Write takes none.
	limiter *rate.Limiter
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	err := w.limiter.WaitN(w.ctx, len(p))
	if err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}
