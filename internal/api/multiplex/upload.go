package multiplex

import (
	"context"
	"fmt"
	"io"
)

// An upload is a request's body that comes in parts.
type upload struct {
	answer    *answer
	ctx       context.Context //nolint:containedctx // Read takes none.
	interrupt context.CancelFunc
	parts     chan []byte

	// part is being read, and left counts the bytes that have yet to be.
	part []byte
	left int64
}

func newUpload(a *answer, length int64) *upload {
	u := &upload{answer: a, parts: make(chan []byte, partsAhead), left: length}
	u.ctx, u.interrupt = context.WithCancel(a.ctx)
	return u
}

// take never waits, so that a body which nobody reads holds up no other call. A nil upload takes nothing.
func (u *upload) take(part []byte) error {
	if u == nil || len(u.parts) == partsAhead {
		return fmt.Errorf("%w: a part of a body that was not asked for", errProtocol)
	}
	u.parts <- part
	return nil
}

func (u *upload) Read(p []byte) (int, error) {
	if u.left == 0 {
		return 0, io.EOF
	}
	for len(u.part) == 0 {
		select {
		case u.part = <-u.parts:
		case <-u.ctx.Done():
			return 0, u.ctx.Err()
		}
		err := sendFrame(u.answer.server.Conn, kindMore, u.answer.call, nil)
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, u.part[:min(int64(len(u.part)), u.left)])
	u.part, u.left = u.part[n:], u.left-int64(n)
	return n, nil
}

func (u *upload) Close() error { return nil }
