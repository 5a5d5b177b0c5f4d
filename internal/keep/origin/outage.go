package origin

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// glanceWait is many times what a working majority takes to answer. A slower one is asked again with the peers.
	glanceWait = 250 * time.Millisecond
	// inquiryWait lets each peer use its stateWait, and ends before a client's 2 s do.
	inquiryWait = 1500 * time.Millisecond
)

// Outage implements Services.
func (n *Node) Outage(ctx context.Context) error {
	glance, cancel := context.WithTimeout(ctx, glanceWait)
	defer cancel()
	if n.Ready(glance) == nil {
		return nil
	}
	if n.borrower != nil {
		return n.notReady()
	}
	inquiry, cancel := context.WithTimeout(ctx, inquiryWait)
	defer cancel()
	nodes := n.Nodes(inquiry)
	if nodes[n.config.Number-1].Problem == "" {
		return nil
	}
	return wire.Errorf(http.StatusServiceUnavailable, "%s", describeOutage(nodes))
}

// whyNotServing answers for a node that has not caught up. Staff get the other nodes' reasons too.
func (n *Node) whyNotServing(r *http.Request) error {
	caller, _ := trust.Peer(r.TLS)
	if !caller.Role.IsStaff() || n.guard.Revocations.Revoked(caller) {
		return n.notReady()
	}
	return cmp.Or(n.Outage(r.Context()), n.notReady())
}

// describeOutage gives every node's word, since the one that was asked seldom holds the cause.
func describeOutage(nodes []originapi.Node) string {
	verdict := "the origin can't serve"
	var words []string
	for _, node := range nodes {
		if node.Problem == "" {
			verdict = "this node can't serve, but " + node.Name + " can"
			continue
		}
		words = append(words, node.Name+": "+node.Problem)
	}
	return verdict + ". " + strings.Join(words, "; ")
}
