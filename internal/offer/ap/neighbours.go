package ap

import (
	"context"
	"errors"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/callback"
	"velmora.example/roadside.git/internal/offer/relay"
)

const (
	// mostIdlePeers bounds the connections that are kept for staging and filling, and again those for relays. A kept one
	// answers in one round trip and is up to speed, and costs the holder's firewall no new connection.
	mostIdlePeers = 24
	// signOfLife is how often a neighbour is asked for one while the origin is silent.
	signOfLife = 400 * time.Millisecond
)

// neighbours calls the other access points.
type neighbours struct {
	*core
	upstream *upstream
	// relays is for pulls, and peers for filling and staging.
	peers, relays apapi.Peers
	transports    []*http.Transport
	// expected has our calls to peers that call back, and switchboard the lines of those whose go-between we are.
	expected    callback.Expected
	switchboard callback.Switchboard
}

func (n *neighbours) connect(revoked *trust.Revocations) {
	peers := wire.NewTransport(n.cfg.Credential.APTLS(""), n.dial)
	peers.MaxIdleConns = mostIdlePeers
	relays := wire.NewTransport(n.cfg.Credential.APTLS(""), n.dial)
	relays.MaxIdleConns = mostIdlePeers
	n.sources.Links = n.link
	n.transports = []*http.Transport{peers, relays}
	n.peers.Transport, n.relays.Transport = shunning{peers, revoked}, shunning{relays, revoked}
	if n.cfg.WrapTransport != nil {
		n.peers.Transport, n.relays.Transport = n.cfg.WrapTransport(n.peers.Transport), n.cfg.WrapTransport(n.relays.Transport)
	}
}

func (n *neighbours) hangUp() {
	for _, t := range n.transports {
		t.CloseIdleConnections()
	}
}

// firstFree asks neighbours together for a chunk, and gives the first that could send it now. A question
// that is still open then goes on by itself, so that a dead neighbour is found out.
func (n *neighbours) firstFree(ctx context.Context, id chunk.ID, try relay.Try) (neighbour int32, found bool) {
	if !pause.For(ctx, seconds(try.After)) {
		return 0, false
	}
	type answer struct {
		from int32
		free bool
	}
	answers, asked := make(chan answer, len(try.Ask)), time.Now()
	for _, ap := range try.Ask {
		go func() {
			err := n.askNeighbour(ap, func(ctx context.Context, address string) error {
				return n.relays.Free(ctx, address, id, relay.Asked(try.Least))
			})
			if err == nil || refused(err) { // Silence may be our own overload, which asking more would feed.
				n.mu.Lock()
				n.sources.Answered(err == nil, time.Since(asked).Seconds())
				if errors.Is(err, apapi.ErrSwamped) {
					n.sources.Spare(n.now(), ap)
				}
				n.mu.Unlock()
			}
			answers <- answer{ap, err == nil}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, seconds(try.Patience))
	defer cancel()
	for range try.Ask {
		select {
		case a := <-answers:
			if a.free {
				return a.from, true
			}
		case <-ctx.Done():
			return 0, false
		}
	}
	return 0, false
}

// askNeighbour makes a short call, and notes what its end says of the neighbour and of the backhaul.
func (n *neighbours) askNeighbour(ap int32, call func(ctx context.Context, address string) error) error {
	ctx, cancel := context.WithTimeout(n.life, peerWait)
	defer cancel()
	address, ok := n.peerAddress(ctx, ap)
	if !ok {
		return errSilentSource
	}
	err := call(ctx, address)
	if err == nil || refused(err) {
		n.backhaul.heardNeighbour(ap)
	} else {
		n.backhaul.alarm.raise() // The fault may be our own link's.
		n.peerFailed(ap, err)
	}
	return err
}

// watchNeighbours keeps fresh evidence that the backhaul works, for as long as the origin gives none.
func (n *neighbours) watchNeighbours(ctx context.Context) {
	for n.backhaul.doubted.wait(ctx) {
		for ctx.Err() == nil && n.backhaul.outlook().origin != relay.Up {
			ap, ok := n.witness()
			if ok {
				go func() { _ = n.askNeighbour(ap, n.relays.Alive) }() // It notes the outcome.
			}
			pause.For(ctx, signOfLife)
			n.backhaul.measured.raise()
		}
	}
}

// witness picks the neighbour that answered lately, or else any. Without a map, none is of use.
func (n *neighbours) witness() (ap int32, ok bool) {
	n.mu.Lock()
	mapped, self := n.sources.Finder != nil, n.holder.AP
	n.mu.Unlock()
	a := n.upstream.agent.Load()
	if !mapped || a == nil {
		return 0, false
	}
	ap, ok = n.backhaul.lastNeighbour()
	if ok {
		return ap, true
	}
	drawn := a.DrawPeers(self, 1)
	if len(drawn) == 0 {
		return 0, false
	}
	return drawn[0], true
}
