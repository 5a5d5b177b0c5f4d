package originapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// final reports whether every node would refuse in the same way.
func final(err error) bool {
	status := wire.Status(err)
	return status/100 == 4 && status != http.StatusTooManyRequests
}

// lasting reports whether asking the same node again is of no use.
func lasting(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	status := wire.Status(err)
	return untrusted || errors.Is(err, trust.ErrNothingNewer) || status == http.StatusInsufficientStorage || status == http.StatusInternalServerError
}

const notYetSafe = "the change is in force, and not yet safe"

// NotYetSafe gives the answer to a command that has taken effect, and can't be acknowledged.
func NotYetSafe(cause error) error {
	return wire.Errorf(http.StatusInsufficientStorage, "%s: %v", notYetSafe, cause)
}

// IsNotYetSafe reports such an answer.
func IsNotYetSafe(err error) bool {
	return wire.Status(err) == http.StatusInsufficientStorage && strings.Contains(err.Error(), notYetSafe)
}

// summarise prefers what a node said to the news that another could not be reached.
func summarise(failures []error) error {
	for _, err := range failures {
		if wire.Status(err) != 0 {
			return err
		}
	}
	return fmt.Errorf("can't reach the origin: %w", errors.Join(failures...))
}

// watchedBody fails a read that stalls. The time between reads, which is the caller's, does not count.
type watchedBody struct {
	io.ReadCloser
	watchdog *time.Timer
	cancel   context.CancelCauseFunc
	failed   func()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.watchdog.Reset(stallWait)
	defer b.watchdog.Stop()
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		b.failed()
	}
	return n, err
}

func (b *watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// sentBody is a request's body that reports its progress.
type sentBody struct {
	parts    *net.Buffers
	progress func()
}

func (b sentBody) Read(p []byte) (int, error) {
	if len(*b.parts) > 0 {
		b.progress()
	}
	return b.parts.Read(p)
}
