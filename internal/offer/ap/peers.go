package ap

import (
	"context"
	"errors"
	"net"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/relay"
)

// callDomain ends the made-up host name of a peer that calls back. Its own address may be that of many behind one NAT.
const callDomain = ".calls-back.invalid:1"

var errOutOfReach = errors.New("the neighbour can't be dialled, and can't call back")

// peerAddress gives what a peer is asked at, unless it is unknown, out of reach or being left alone.
func (n *neighbours) peerAddress(ctx context.Context, peer int32) (string, bool) {
	n.mu.Lock()
	resting, own := n.sources.Resting(n.now(), peer), n.sources.Own
	n.mu.Unlock()
	a := n.upstream.agent.Load()
	if resting || a == nil {
		return "", false
	}
	found, err := a.Peer(ctx, peer)
	if link := a.Link(peer); !link.Dialable() {
		return strconv.Itoa(int(peer)) + callDomain, err == nil && link.Meets(own)
	}
	return found.Address, err == nil
}

// dial gets a connection to what peerAddress gave.
func (n *neighbours) dial(ctx context.Context, network, address string) (net.Conn, error) {
	index, callsBack := strings.CutSuffix(address, callDomain)
	if !callsBack {
		return n.cfg.Dial(ctx, network, address)
	}
	peer, _ := strconv.Atoi(index) // peerAddress wrote it.
	ctx, cancel := context.WithTimeout(n.life, 2*n.backhaul.path.allowTrips(peerWait))
	defer cancel()
	a := n.upstream.agent.Load()
	wanted, err := a.Peer(ctx, int32(peer))
	link := a.Link(int32(peer))
	if err != nil || link.Reach != neighbour.CallsBack {
		return nil, errOutOfReach
	}
	return n.expected.Await(ctx, func(token apapi.CallToken) error {
		ring := apapi.Ring{Name: wanted.Name, Call: apapi.Call{From: n.index(), Token: token}}
		if link.Via == ring.Call.From {
			_, err := n.switchboard.Ring(nil, ring)
			return err
		}
		via, err := a.Peer(ctx, link.Via)
		if err != nil {
			return err
		}
		return n.relays.Ring(ctx, via.Address, ring)
	})
}

// link gives what the directory has of a peer's.
func (n *neighbours) link(peer int32) (link neighbour.Link) {
	n.upstream.withAgent(func(a *agent.Agent) { link = a.Link(peer) })
	return link
}

// own gives this access point's index and link.
func (n *neighbours) own() (int32, neighbour.Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.holder.AP, n.sources.Own
}

func (n *neighbours) foundUplink(rate float64) {
	n.changeOwn(func(own *neighbour.Link) { own.Uplink = float32(rate) })
}

func (n *neighbours) foundReach(reach neighbour.Reach, via int32) {
	n.changeOwn(func(own *neighbour.Link) {
		if reach != own.Reach && !(neighbour.Link{Reach: reach}).Dialable() {
			n.log.Warn("neighbours can't dial this access point: check NAT, the firewall and --advertise", "calls_back", reach == neighbour.CallsBack)
		}
		own.Reach, own.Via = reach, via
	})
}

func (n *neighbours) changeOwn(change func(*neighbour.Link)) {
	n.mu.Lock()
	before := n.sources.Own
	change(&n.sources.Own)
	changed := n.sources.Own != before
	n.mu.Unlock()
	if changed {
		n.upstream.withAgent((*agent.Agent).Changed)
	}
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
