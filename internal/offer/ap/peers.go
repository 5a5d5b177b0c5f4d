package ap

import (
	"context"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/relay"
)

// peerAddress gives a peer's address, unless it is unknown or being left alone.
func (n *neighbours) peerAddress(ctx context.Context, peer int32) (string, bool) {
	n.mu.Lock()
	resting := n.sources.Resting(n.now(), peer)
	n.mu.Unlock()
	a := n.upstream.agent.Load()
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

func (n *neighbours) peerFailed(peer int32, err error) {
	if !refused(err) {
		n.log.Debug("a peer did not answer", "peer", n.upstream.sourceNames(peer), "error", err)
		n.metrics.failures.WithLabelValues("peer").Inc()
		n.shun(peer, relay.Silent)
	}
}

// blame takes the sources whose bytes together failed a chunk's hash.
func (d *downloader) blame(id chunk.ID, senders []int32) {
	d.log.Warn("a source sent wrong bytes", "chunk", d.tracks.chunkName(id), "sources", d.upstream.sourceNames(senders...))
	d.metrics.failures.WithLabelValues("wrong-bytes").Inc()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sources.Blame(d.now(), senders)
}
