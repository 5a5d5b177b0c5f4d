package program

import (
	"context"
	"errors"

	"velmora.example/roadside.git/internal/base/durable"
)

// OnItsDisk runs a daemon that keeps files open in a folder. While the folder's disk is gone, the daemon goes on and
// writes nothing there. Once the disk is back, the daemon ends with an error, so that its service manager starts it anew.
func OnItsDisk(signalled context.Context, dir string, run func(context.Context) error) error {
	pin, err := durable.PinFolder(dir)
	if err != nil {
		return err
	}
	defer func() { pin.Release(signalled.Err() != nil) }()
	ctx, stop := context.WithCancelCause(signalled)
	defer stop(nil)
	go func() {
		if err := pin.Watch(ctx); err != nil {
			stop(err)
		}
	}()
	err = run(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, durable.ErrRemounted) {
		return errors.Join(cause, err)
	}
	return err
}
