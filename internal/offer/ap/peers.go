package ap

import (
	"context"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/relay"
)

// peerAddress gives a peer's address, unless it is unknown or being left alone.
func (d *Daemon) peerAddress(ctx context.Context, peer int32) (string, bool) {
	d.mu.Lock()
	resting := d.sources.Resting(d.now(), peer)
	d.mu.Unlock()
	a := d.agent.Load()
	if resting || a == nil {
		return "", false
	}
	found, err := a.Peer(ctx, peer)
	return found.Address, err == nil
}

func refused(err error) bool {
	_, is := apapi.Refused(err)
	return is
}

func (d *Daemon) peerFailed(peer int32, err error) {
	if !refused(err) {
		d.log.Debug("a peer did not answer", "peer", d.sourceNames(peer), "error", err)
		d.metrics.failures.WithLabelValues("peer").Inc()
		d.shun(peer, relay.Silent)
	}
}

func (d *Daemon) shun(source int32, fault relay.Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sources.Failed(d.now(), source, fault)
}

// blame takes the sources whose bytes together failed a chunk's hash.
func (d *Daemon) blame(id chunk.ID, senders []int32) {
	d.log.Warn("a source sent wrong bytes", "chunk", d.chunkName(id), "sources", d.sourceNames(senders...))
	d.metrics.failures.WithLabelValues("wrong-bytes").Inc()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sources.Blame(d.now(), senders)
}
