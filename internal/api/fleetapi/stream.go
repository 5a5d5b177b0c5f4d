package fleetapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// ErrSilent ends a stream whose other end has stopped sending.
var ErrSilent = errors.New("the other end is silent")

// frames lends buffers, since copies of guides and tables would be most of a node's garbage.
var frames = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// WriteFrame writes v as a four-byte length and CBOR.
func WriteFrame(w io.Writer, v any) error {
	frame, _ := frames.Get().(*bytes.Buffer)
	defer frames.Put(frame)
	var head [4]byte
	frame.Reset()
	frame.Write(head[:])
	err := wire.CBOR.MarshalTo(v, frame)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame.Bytes(), uint32(frame.Len()-len(head)))
	_, err = w.Write(frame.Bytes())
	return err
}

// ReadFrame reads what WriteFrame wrote into v, if it is at most limit bytes.
func ReadFrame(r io.Reader, limit int64, v any) error {
	body, err := ReadFrameBytes(r, limit)
	if err != nil {
		return err
	}
	return wire.CBOR.Unmarshal(body, v)
}

// ReadFrameBytes is ReadFrame without the decoding.
func ReadFrameBytes(r io.Reader, limit int64) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(head[:]))
	if length > limit {
		return nil, fmt.Errorf("%w: a frame has %d bytes, and the limit is %d", wire.ErrTooLarge, length, limit)
	}
	body := make([]byte, length)
	_, err := io.ReadFull(r, body)
	return body, err
}

// Stream is the client's end of one HTTP request whose two bodies carry frames for as long as it
// lasts. One goroutine may Send while another Receives.
type Stream struct {
	up      *io.PipeWriter
	down    io.ReadCloser
	cancel  context.CancelCauseFunc
	cause   func() error
	silence time.Duration
	heard   func()
	timer   *time.Timer
}

// OpenStream opens a stream, which ends with ctx, or once no byte has come for the given silence.
// It calls heard whenever bytes come.
func OpenStream(ctx context.Context, client *http.Client, url string, silence time.Duration, heard func()) (*Stream, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	body, up := io.Pipe()
	context.AfterFunc(ctx, func() { up.CloseWithError(context.Cause(ctx)) })
	s := &Stream{up: up, cancel: cancel, silence: silence, heard: heard, cause: func() error { return context.Cause(ctx) }}
	s.timer = time.AfterFunc(silence, func() { cancel(ErrSilent) })
	if err := s.open(ctx, client, url, body); err != nil {
		s.timer.Stop()
		cancel(err)
		return nil, err
	}
	return s, nil
}

func (s *Stream) open(ctx context.Context, client *http.Client, url string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	// Without Close, a server that refuses the request would first wait for the end of its body.
	request.ContentLength, request.Close = -1, true
	response, err := client.Do(request) //nolint:bodyclose // Check or Close closes it.
	if err != nil {
		return err
	}
	s.down = response.Body
	return wire.Check(response)
}

// Send writes one frame.
func (s *Stream) Send(v any) error { return WriteFrame(s.up, v) }

// Receive reads one frame of at most limit bytes. Time between calls does not count as silence.
func (s *Stream) Receive(limit int64, v any) error {
	defer s.timer.Stop()
	err := ReadFrame(watched{s}, limit, v)
	if cause := s.cause(); err != nil && cause != nil {
		return cause
	}
	return err
}

// Close ends the stream, and any Send or Receive in progress.
func (s *Stream) Close() {
	s.timer.Stop()
	s.cancel(nil)
	_ = s.down.Close() // Nothing is left to read.
}

// watched restarts the silence at each read, so that a long frame on a slow link is not cut off.
type watched struct{ *Stream }

func (w watched) Read(p []byte) (int, error) {
	w.timer.Reset(w.silence)
	n, err := w.down.Read(p)
	if n > 0 {
		w.heard()
	}
	return n, err
}
