package cluster

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
)

// sharedAddressRate is the origin's allowance of requests a second for one address. All of a drill's
// tablets have the same one.
const sharedAddressRate = 1e6

// An originNode is an origin node that sends chunks at its part of the origin's rate.
type originNode struct {
	*spec
	node *origin.Node
	out  *shape.Pipe
}

func openOrigin(ctx context.Context, s *spec, record history.Sink) (daemon, error) {
	authority, err := trust.LoadAuthority(s.Credential)
	if err != nil {
		return nil, err
	}
	n := &originNode{spec: s, out: shape.NewPipe(shape.Scale(s.Physics.ChunkBytes), shape.Unlimited)}
	config := origin.Config{
		Storage: origin.Storage{Dir: s.Dir}, Authority: authority, Listen: s.Listen, Peers: s.Origins, Number: s.Index + 1,
		RequestsPerSecond: sharedAddressRate, LongestLease: s.Lease, History: record, Mount: fleet.Config{Grace: s.Grace, History: record}.Mount,
		WrapHandler: func(next http.Handler) http.Handler { return shape.Handler(next, n.pipesFor) },
	}
	if s.Role == roleServer {
		config.Number, config.ServeOnly = 0, s.Address
	}
	n.node, err = origin.New(ctx, config)
	return n, err
}

func (n *originNode) pipesFor(r *http.Request) []*shape.Pipe {
	if IsChunk(r) {
		return []*shape.Pipe{n.out}
	}
	return nil
}

func (n *originNode) run(ctx context.Context) error { return n.node.Run(ctx) }

func (n *originNode) apply(c conditions) {
	if c.Shaped {
		n.out.SetRate(scenario.BytesPerSecond(n.Physics.OriginMbps) / float64(len(n.Origins)+n.Servers))
	}
}
