package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// A node that is far behind is sent the leader's database file as it is. Damage in it would then be on
// two disks, so the node takes the file only if the sender's passes an audit once it has been read.

const (
	pathSnapshot = "/raft/snapshot"
	pathAudit    = "/peer/v1/audit"
	// auditWait is for a peer that reads its whole database. Giving up costs the whole transfer.
	auditWait = time.Minute
)

// vetSnapshots makes a database's transfer fail at its end, unless the sender vouches for it.
func (c *checker) vetSnapshots(etcd http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sender, _ := trust.Peer(r.TLS)
		body := r.Body
		r.Body = vetted{ReadCloser: body, vet: func() error { return c.askForAudit(r.Context(), c.surveyor.named(sender.Name)) }}
		etcd.ServeHTTP(w, r)
		// A refusal leaves when this returns. etcd's sender has a data race if one comes while it still sends.
		_, _ = io.Copy(io.Discard, body)
	})
}

// vetted is a body that ends well only if vet agrees.
type vetted struct {
	io.ReadCloser
	vet func() error
}

func (v vetted) Read(into []byte) (int, error) {
	n, err := v.ReadCloser.Read(into)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	err = v.vet()
	if err != nil {
		return n, fmt.Errorf("the sender does not vouch for its database: %w", err)
	}
	return n, io.EOF
}

func (c *checker) askForAudit(ctx context.Context, sender peer.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, auditWait)
	defer cancel()
	_, err := peer.Call[struct{}](ctx, c.group, sender, pathAudit, nil)
	return err
}

// vouch audits the database for a peer. It needs no majority, since there may be none without that peer.
func (c *checker) vouch(r *http.Request) (struct{}, error) {
	return struct{}{}, c.withDatabase(r.Context(), func(ctx context.Context, live *running) error {
		err := c.auditForPeer(ctx, live)
		if err == nil {
			// An etcd that has taken a database counts itself as overloaded, and proposes nothing, until it applies an entry.
			_ = live.commit(ctx) // It may be committed only once the peer has it.
		}
		return err
	})
}

func (c *checker) auditForPeer(ctx context.Context, live *running) error {
	err := c.inspectRunning(live)
	if err != nil {
		return unavailable(err)
	}
	want := live.ledger.checksum()
	if want.Revision == 0 {
		want = c.self.saved().Checksum
	}
	if want.Revision > live.server.Server.KV().Rev() {
		return nil // After a crash, it may take that majority to get so far again.
	}
	err = live.ledger.auditAgainst(ctx, want)
	if err != nil {
		return unavailable(err)
	}
	return nil
}
