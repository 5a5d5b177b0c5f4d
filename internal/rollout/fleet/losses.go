package fleet

import (
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
)

// pathLosses gives another node the chunks that this one lacks.
const pathLosses = "/peer/v1/lost-chunks"

const (
	lossesEvery, lossesWait = time.Second, 2 * time.Second
	maxLossesBytes          = 32 << 20
)

// followLosses has the node's access points told what the origin lacks.
func (n *node) followLosses(ctx context.Context) {
	for running := true; running; running = pause.For(ctx, lossesEvery) {
		n.office.setLosses(n.originsLosses(ctx))
	}
}

// originsLosses asks the other nodes too, since one that is still copying may lack far more, or not know for hours.
func (n *node) originsLosses(ctx context.Context) duty.Losses {
	losses := n.host.Losses()
	if losses.None() {
		return losses
	}
	theirs := make([]duty.Losses, len(n.host.Peers))
	var asking sync.WaitGroup
	for i, other := range n.host.Peers {
		theirs[i].Unknown = true
		if other != n.host.Self {
			asking.Go(func() { theirs[i] = n.lossesAt(ctx, other.Name) })
		}
	}
	asking.Wait()
	for _, told := range theirs {
		losses = losses.SharedWith(told)
	}
	return losses
}

// lossesAt gives unknown ones for a node that does not answer, or is of an earlier release.
func (n *node) lossesAt(ctx context.Context, name string) duty.Losses {
	ctx, cancel := context.WithTimeout(ctx, lossesWait)
	defer cancel()
	unknown := duty.Losses{Unknown: true}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.host.URLOf(name)+pathLosses, nil)
	if err != nil {
		return unknown
	}
	answer, err := n.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return unknown
	}
	var losses duty.Losses
	err = wire.CBOR.Decode(answer, maxLossesBytes, &losses)
	if err != nil {
		return unknown
	}
	return losses
}

func (n *node) serveLosses(*http.Request) (duty.Losses, error) { return n.host.Losses(), nil }

// setLosses leaves the orders to each access point's next beat, which spreads them out.
func (o *office) setLosses(losses duty.Losses) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.desk.SetLosses(o.node.host.Era, losses)
}
