package member

import (
	"slices"
	"time"

	"go.uber.org/zap/zapcore"
)

// When etcd 3.7 is stopped while it sends its database, it closes that under the goroutine that still reads it, which is
// a data race. The HTTP transport closes it too, once it has stopped reading. So etcd's sender is held back for good.

// The message with which the sender logs a failure, just before it closes the database, and its error for a stop. A test provokes both.
const (
	sendFailed  = "failed to send database snapshot"
	sendStopped = "stopped"
)

// senderHold is a part of etcd's logger, and writes nothing.
type senderHold struct{ stopping <-chan struct{} }

func (senderHold) Enabled(level zapcore.Level) bool    { return level == zapcore.WarnLevel }
func (h senderHold) With([]zapcore.Field) zapcore.Core { return h }
func (senderHold) Sync() error                         { return nil }

func (h senderHold) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == sendFailed {
		return checked.AddCore(entry, h)
	}
	return checked
}

func (h senderHold) Write(_ zapcore.Entry, fields []zapcore.Field) error {
	stopped := slices.ContainsFunc(fields, func(field zapcore.Field) bool {
		err, isError := field.Interface.(error)
		return isError && err.Error() == sendStopped
	})
	if !stopped {
		return nil
	}
	select {
	case <-h.stopping:
		select {} // Ending the goroutine would run its deferred closes.
	case <-time.After(handoverWait): // Only the receiver was removed. An etcd that goes on waits for its sender.
		return nil
	}
}
