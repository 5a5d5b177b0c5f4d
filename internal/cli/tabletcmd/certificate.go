package tabletcmd

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// rereadEvery is how soon a renewed certificate is taken up.
	rereadEvery = 2 * time.Second
	// renewWithin is well after the time at which ACME clients renew one of 90 days.
	renewWithin = 14 * 24 * time.Hour
	// remindEvery is the time between two warnings of the same trouble.
	remindEvery  = 24 * time.Hour
	mostPEMBytes = 1 << 20
)

// A certificate is the operator's, for passengers' browsers. A new one is for new connections, so it cuts no film.
type certificate struct {
	chainFile, keyFile string
	inUse              atomic.Pointer[tls.Certificate]
}

func loadCertificate(chainFile, keyFile string) (*certificate, error) {
	c := &certificate{chainFile: chainFile, keyFile: keyFile}
	return c, c.reread()
}

// reread leaves the one in use as it is if it fails.
func (c *certificate) reread() error {
	chain, err := durable.ReadFile(c.chainFile, mostPEMBytes)
	if err != nil {
		return fmt.Errorf("--certificate: %w", err)
	}
	key, err := durable.ReadFile(c.keyFile, mostPEMBytes)
	if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("--certificate %s and --key %s must be PEM files, with the box's own certificate first and its key unencrypted: %w", c.chainFile, c.keyFile, err)
	}
	if len(pair.Leaf.DNSNames)+len(pair.Leaf.IPAddresses) == 0 {
		return fmt.Errorf("--certificate %s has no subject alternative name, so no browser would take it", c.chainFile)
	}
	last := c.inUse.Swap(&pair)
	if last == nil || !bytes.Equal(last.Leaf.Raw, pair.Leaf.Raw) {
		slog.Info("serving HTTPS", "names", pair.Leaf.DNSNames, "until", pair.Leaf.NotAfter)
	}
	return nil
}

// checkDates is for a warning only, since the box's clock may be the one that is wrong.
func (c *certificate) checkDates(now time.Time) error {
	leaf := c.inUse.Load().Leaf
	switch {
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("it is not valid before %s, or the box's clock is behind", leaf.NotBefore.Format(time.DateTime))
	case now.After(leaf.NotAfter):
		return fmt.Errorf("it expired at %s, so browsers refuse it", leaf.NotAfter.Format(time.DateTime))
	case leaf.NotAfter.Sub(now) < min(renewWithin, leaf.NotAfter.Sub(leaf.NotBefore)/4):
		return fmt.Errorf("it expires at %s", leaf.NotAfter.Format(time.DateTime))
	}
	return nil
}

// follow takes up each renewal, until ctx ends. A trouble must be seen twice, since the two files are replaced one at a time.
func (c *certificate) follow(ctx context.Context) {
	var seen, told string
	var toldAt time.Time
	for pause.For(ctx, rereadEvery) {
		trouble, last := errors.Join(c.reread(), c.checkDates(time.Now())), seen
		seen = fmt.Sprint(trouble)
		if trouble != nil && seen == last && (seen != told || time.Since(toldAt) > remindEvery) {
			slog.Warn("the certificate needs attention, and the last sound one stays in use", "error", trouble)
			told, toldAt = seen, time.Now()
		}
	}
}

func (c *certificate) config() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.inUse.Load(), nil }}
}

// host gives a name or address under which browsers take it.
func (c *certificate) host() string {
	leaf := c.inUse.Load().Leaf
	if len(leaf.DNSNames) > 0 {
		return leaf.DNSNames[0]
	}
	return leaf.IPAddresses[0].String()
}
