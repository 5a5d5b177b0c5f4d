package peer

import (
	"context"
	"errors"
	"io"
	"time"
)

// silenceWait covers the sync of a batch on a busy disk, and the last bytes in a slow link's buffers.
const silenceWait = time.Minute

var errSilent = errors.New("no byte has moved for a minute")

// silence ends a call's context once nothing has been written to it for silenceWait.
type silence struct {
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func watchSilence(ctx context.Context) (context.Context, silence) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, silence{timer: time.AfterFunc(silenceWait, func() { cancel(errSilent) }), cancel: cancel}
}

func (s silence) heard() { s.timer.Reset(silenceWait) }

func (s silence) Write(moved []byte) (int, error) {
	s.heard()
	return len(moved), nil
}

func (s silence) end() {
	s.timer.Stop()
	s.cancel(nil)
}

type watchedAnswer struct {
	io.Reader
	body  io.Closer
	watch silence
}

func (a watchedAnswer) Close() error {
	defer a.watch.end()
	return a.body.Close()
}
