package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const rangeFormat = "bytes=%d-%d"

var errCutShort = errors.New("the answer stopped in mid-body")

type bodySilenceKey struct{}

// withBodySilence has an answer fail with errCutShort if its body breaks off, or is silent for a time.
func withBodySilence(ctx context.Context, silence time.Duration) context.Context {
	return context.WithValue(ctx, bodySilenceKey{}, silence)
}

// answers is a transport that sees to what the client doesn't: a body that stalls, and a range that is ignored.
type answers struct {
	http.RoundTripper
	// ignoresRanges is set if the last range that began within an object got all of it.
	ignoresRanges atomic.Bool
}

func (a *answers) RoundTrip(r *http.Request) (*http.Response, error) {
	silence, isWatched := r.Context().Value(bodySilenceKey{}).(time.Duration)
	if !isWatched {
		return a.RoundTripper.RoundTrip(r)
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	answer, err := a.RoundTripper.RoundTrip(r.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	answer.Body = watchedBody{answer.Body, silence, cancel}
	a.cutToRange(answer, r.Header.Get("Range"))
	return answer, nil
}

// cutToRange leaves only the bytes that were asked for. RFC 9110, 14.2 lets a server send them all.
func (a *answers) cutToRange(answer *http.Response, asked string) {
	var first, last int64
	_, err := fmt.Sscanf(asked, rangeFormat, &first, &last)
	if err != nil {
		return
	}
	isWhole := answer.StatusCode == http.StatusOK && answer.Header.Get("Content-Range") == ""
	if first > 0 {
		a.ignoresRanges.Store(isWhole)
	}
	if isWhole {
		answer.Body = &rangeBody{Closer: answer.Body, upToLast: io.LimitReader(answer.Body, last+1), skip: first}
	}
}

type watchedBody struct {
	io.ReadCloser
	silence time.Duration
	cancel  context.CancelCauseFunc
}

func (b watchedBody) Read(into []byte) (int, error) {
	stalled := time.AfterFunc(b.silence, func() { b.cancel(fmt.Errorf("silent for %v", b.silence)) })
	defer stalled.Stop()
	n, err := b.ReadCloser.Read(into)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, fmt.Errorf("%w: %w", errCutShort, err)
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

type rangeBody struct {
	io.Closer
	upToLast io.Reader
	skip     int64
}

func (b *rangeBody) Read(into []byte) (int, error) {
	if b.skip > 0 {
		skipped, err := io.CopyN(io.Discard, b.upToLast, b.skip)
		b.skip -= skipped
		if err != nil {
			return 0, err
		}
	}
	return b.upToLast.Read(into)
}

// CheckRanges returns nil if the bucket gives a part of a note when asked to. Otherwise each chunk in a pack would cost
// a read of all before it.
func (s *Store) CheckRanges(ctx context.Context, note string) error {
	_, err := s.getRange(ctx, s.noteKey(note), 1, 2)
	if err == nil && s.answers.ignoresRanges.Load() {
		return errors.New("the bucket, or a gateway before it, ignores the Range header")
	}
	return err
}
