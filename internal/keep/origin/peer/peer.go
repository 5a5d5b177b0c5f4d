// Package peer names the nodes of an origin, and carries requests between them.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// MaxMessageBytes bounds a request or answer between nodes, other than a batch of objects.
const MaxMessageBytes = 16 << 20

// headerAddressee has the URL of the node that a request is meant for.
const headerAddressee = "Roadside-Addressee"

// ErrWrongNode means that another node answered at a node's address.
var ErrWrongNode = errors.New("is not this node's address")

// Peer is one origin node.
type Peer struct {
	Name string
	URL  string // https://host:port
}

// Group is a cluster's nodes, as one of them sees it.
type Group struct {
	Self Peer
	All  []Peer
	HTTP *http.Client
	// answered has, at a node that only serves, the URL at which each voter has given its name.
	answered *sync.Map
}

// NewGroup names the nodes at the given host:port addresses origin1, origin2 and so on. Self counts from 1.
func NewGroup(addresses []string, self int, client *http.Client) Group {
	group := Group{HTTP: client, answered: new(sync.Map)}
	for i, address := range addresses {
		group.All = append(group.All, Peer{Name: Name(i + 1), URL: "https://" + address})
	}
	group.Self = group.All[self-1]
	return group
}

// Name gives the name of the node with a number.
func Name(number int) string { return fmt.Sprintf("origin%d", number) }

// Others lists every node but this one.
func (g Group) Others() []Peer {
	return slices.DeleteFunc(slices.Clone(g.All), func(p Peer) bool { return p == g.Self })
}

// Votes is false at a node that only serves, which may know the voters by other addresses, and in another order.
func (g Group) Votes() bool { return slices.Contains(g.All, g.Self) }

// URLOf gives that of a voter, or "" for another name.
func (g Group) URLOf(name string) string {
	found, _ := g.answered.Load(name)
	url, hasAnswered := found.(string)
	at := slices.IndexFunc(g.All, func(p Peer) bool { return p.Name == name })
	if hasAnswered || at < 0 {
		return url
	}
	return g.All[at].URL
}

// Majority is the least number of nodes that is more than half.
func (g Group) Majority() int { return len(g.All)/2 + 1 }

// Send makes a request, and returns a 2xx answer for the caller to close. An answer is a node's only if its
// certificate says so: two addresses may lead to one node, which must not count twice toward a majority.
// The call may take any time, but ends after a minute in which no byte has moved.
func (g Group) Send(ctx context.Context, to Peer, method, path string, body net.Buffers) (*http.Response, error) {
	ctx, watch := watchSilence(ctx)
	req, err := http.NewRequestWithContext(ctx, method, to.URL+path, nil)
	if err != nil {
		watch.end()
		return nil, err
	}
	wire.SetBody(req, body, func(parts *net.Buffers) io.Reader { return io.TeeReader(parts, watch) })
	// Every request between nodes may be repeated. This lets net/http do so when it finds that a
	// kept connection died with the peer's last run; the empty header is not sent.
	req.Header["Idempotency-Key"] = nil
	req = wire.AskForProgress(req, func() { // Whoever waits for this node waits for the peer.
		watch.heard()
		wire.Progress(ctx)
	})
	if g.Votes() {
		req.Header.Set(headerAddressee, to.URL)
	}
	resp, err := g.HTTP.Do(req)
	if err == nil {
		err = g.checkAnswer(resp, to)
	}
	if err != nil {
		watch.end()
		return nil, fmt.Errorf("%s: %w", to.Name, err)
	}
	resp.Body = watchedAnswer{Reader: io.TeeReader(resp.Body, watch), body: resp.Body, watch: watch}
	return resp, nil
}

func (g Group) checkAnswer(resp *http.Response, from Peer) error {
	proven := trust.Server(resp.TLS).Name
	switch {
	case !g.Votes():
		g.answered.Store(proven, from.URL)
	case proven != from.Name:
		return errors.Join(fmt.Errorf("%s %w: it leads to %s", from.URL, ErrWrongNode, proven), resp.Body.Close())
	}
	return wire.Check(resp)
}

// OwnOnly refuses what was sent to another address than this node's. Two clusters may have the same keys, as
// after a trial restore, and then their nodes have the same names.
func (g Group) OwnOnly(next http.Handler) http.Handler {
	return wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if meant := r.Header.Get(headerAddressee); meant != "" && meant != g.Self.URL {
			return wire.Errorf(http.StatusMisdirectedRequest, "%s leads to the node at %s", meant, g.Self.URL)
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// Call posts in as CBOR, and decodes the answer.
func Call[Out any](ctx context.Context, g Group, to Peer, path string, in any) (out Out, err error) {
	body, err := wire.CBOR.Marshal(in)
	if err != nil {
		return out, err
	}
	resp, err := g.Send(ctx, to, http.MethodPost, path, net.Buffers{body})
	if err != nil {
		return out, err
	}
	err = wire.CBOR.Decode(resp, MaxMessageBytes, &out)
	return out, err
}

// Answer is what one node said, or why it didn't.
type Answer[T any] struct {
	From  Peer
	Value T
	Err   error
}

// Ask calls ask for all the nodes at once. The channel gets one answer for each, as they come, and
// need not be drained.
func Ask[T any](nodes []Peer, ask func(Peer) (T, error)) <-chan Answer[T] {
	answers := make(chan Answer[T], len(nodes))
	for _, node := range nodes {
		go func() {
			value, err := ask(node)
			answers <- Answer[T]{From: node, Value: value, Err: err}
		}()
	}
	return answers
}
