package multiplex

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// mostData keeps one answer from holding the connection, and a buffer, for long.
const mostData = 64 << 10

// An answer is a handler's http.ResponseWriter.
type answer struct {
	server *Server
	call   uint32
	ctx    context.Context //nolint:containedctx // Write takes none.
	cancel context.CancelFunc
	upload *upload // nil unless the request's body comes in parts

	header          http.Header
	bodiless        bool
	begun, finished bool
	unsent          frames
	// headBytes is the length of the head's frame, until that is sent or has data behind it.
	headBytes       int
	writing, closed atomic.Bool
	// credit is the bytes that the client has room for. credited tells of more.
	credit   atomic.Int64
	credited chan struct{}
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) {
	if a.begun || status < http.StatusOK {
		return
	}
	a.begun = true
	err := a.unsent.addValue(kindHead, a.call, answerHead{Status: status, Header: a.header})
	if err != nil {
		a.cancel()
	}
	a.headBytes = a.unsent.size()
}

func (a *answer) Write(p []byte) (written int, err error) {
	a.WriteHeader(http.StatusOK)
	if a.bodiless {
		return len(p), nil
	}
	for written < len(p) && err == nil {
		room := int(min(a.credit.Load(), mostData))
		if room == 0 {
			err = a.awaitCredit()
			continue
		}
		part := p[written:min(written+room, len(p))]
		a.credit.Add(-int64(len(part)))
		a.unsent.add(kindData, a.call, part)
		written, a.headBytes = written+len(part), 0
		if a.unsent.size() >= mostPayload {
			err = a.FlushError()
		}
	}
	return written, err
}

func (a *answer) awaitCredit() error {
	err := a.FlushError()
	if err != nil {
		return err
	}
	select {
	case <-a.credited:
		return nil
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
}

func (a *answer) grant(bytes int64) {
	a.credit.Add(bytes)
	select {
	case a.credited <- struct{}{}:
	default:
	}
}

// FlushError serves http.ResponseController.
func (a *answer) FlushError() error {
	if a.finished {
		return nil
	}
	a.WriteHeader(http.StatusOK)
	a.writing.Store(true)
	defer a.writing.Store(false)
	err := a.ctx.Err()
	if err != nil {
		a.unsent.drop()
		return err
	}
	if a.headBytes > 0 && a.unsent.size() > 0 {
		a.server.aside.Load().send(kindHead, a.call, a.unsent.buffer.Bytes()[prefixBytes:a.headBytes])
	}
	a.headBytes = 0
	return a.unsent.send(a.server.Conn)
}

// Finish ends the answer, in one write with what is left of it. A handler that wraps others may call it, to time that write.
func (a *answer) Finish() error {
	if a.finished {
		return nil
	}
	a.WriteHeader(http.StatusOK)
	trailer := http.Header{}
	for _, name := range a.header["Trailer"] {
		trailer[name] = a.header[name]
	}
	a.close()
	err := a.unsent.addValue(kindEnd, a.call, trailer)
	if err == nil {
		err = a.FlushError()
	}
	if err != nil {
		a.reset()
	}
	a.finished = true
	return err
}

// close stops counting the call as open. It comes before any frame that tells the client so.
func (a *answer) close() {
	if !a.closed.Swap(true) {
		a.server.open.Add(-1)
	}
}

func (a *answer) reset() {
	a.close()
	a.unsent.drop()
	a.server.resets.send(a.server.Conn, a.call)
}

// SetWriteDeadline serves http.ResponseController. It can't be put off again. A write that it interrupts ends the connection.
func (a *answer) SetWriteDeadline(deadline time.Time) error {
	a.at(deadline, func() {
		a.cancel()
		if a.writing.Load() {
			hangUp(a.server.Conn)
		}
	})
	return nil
}

// SetReadDeadline serves http.ResponseController. It can't be put off again.
func (a *answer) SetReadDeadline(deadline time.Time) error {
	if a.upload != nil {
		a.at(deadline, a.upload.interrupt)
	}
	return nil
}

func (a *answer) at(deadline time.Time, do func()) {
	if deadline.IsZero() {
		return
	}
	timer := time.AfterFunc(time.Until(deadline), do)
	context.AfterFunc(a.ctx, func() { timer.Stop() })
}
