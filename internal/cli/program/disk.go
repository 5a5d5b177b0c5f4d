package program

import (
	"context"
	"errors"

	"velmora.example/roadside.git/internal/base/durable"
)

// OnItsDisk runs a daemon that keeps files open in a folder. While the folder's disk is gone, the daemon goes on and
// writes nothing there. Once the disk is back, the daemon ends with an error, so that its service manager starts it anew.
// It doesn't begin while the disk that the folder was last on is not mounted.
func OnItsDisk(signalled context.Context, dir string, run func(context.Context) error) error {
	return OnAnyDisk(signalled, dir, func(ctx context.Context, absent error) error {
		if absent != nil {
			return absent
		}
		return run(ctx)
	})
}

// OnAnyDisk is OnItsDisk for a daemon that can do some things without its last disk. It is told if that is absent.
func OnAnyDisk(signalled context.Context, dir string, run func(ctx context.Context, absent error) error) error {
	pin, err := durable.PinFolder(dir)
	if err != nil {
		return err
	}
	pin.HoldFiles()
	defer func() { pin.Release(signalled.Err() != nil) }()
	ctx, stop := context.WithCancelCause(signalled)
	defer stop(nil)
	go func() {
		if err := pin.Watch(ctx); err != nil {
			stop(err)
		}
	}()
	err = run(ctx, pin.Absent())
	if cause := context.Cause(ctx); errors.Is(cause, durable.ErrRemounted) {
		return errors.Join(cause, err)
	}
	return err
}
