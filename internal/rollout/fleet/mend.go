package fleet

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/rollout"
)

const (
	// holdersAsked is how many access points one attempt at a lost chunk tries. The next attempt draws others.
	holdersAsked = 3
	// One that sends less than holderStep bytes in holderWait is given up.
	holderStep, holderWait = 64 << 10, 30 * time.Second
)

var errNotInCity = errors.New("no access point has given a copy")

// fromCity is origin.Host's FromCity. Only the leader fetches, so that a chunk crosses the backhaul once.
func (n *node) fromCity(ctx context.Context, id chunk.ID, want title.Chunk) ([]byte, error) {
	t := n.leading()
	if t == nil {
		return nil, errNoLeader
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return n.firstCopy(ctx, t.someHolders(id, want), want)
}

// A cityCopy is a chunk at an access point, under the ID that it has there.
type cityCopy struct {
	address string
	id      chunk.ID
}

// someHolders gives a few copies of a chunk that access points have reported, and then a few that the active
// placement has given to working ones.
func (t *term) someHolders(id chunk.ID, want title.Chunk) []cityCopy {
	t.mu.Lock()
	defer t.mu.Unlock()
	reported := t.leader.CopiesOf(id, duty.MarkOf(want.Hash))
	var placed []rollout.Copy
	if active := t.leader.Snapshot().Active; active != nil {
		for _, ap := range active.Index().Holders(id, nil) {
			if c := (rollout.Copy{AP: ap, ID: id}); t.leader.Holds(ap) && !slices.Contains(reported, c) {
				placed = append(placed, c)
			}
		}
	}
	return slices.Concat(t.drawCopies(reported), t.drawCopies(placed))
}

// drawCopies needs t.mu.
func (t *term) drawCopies(copies []rollout.Copy) (drawn []cityCopy) {
	rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	for _, c := range copies[:min(len(copies), holdersAsked)] {
		drawn = append(drawn, cityCopy{t.roster.members[c.AP].Address, c.ID})
	}
	return drawn
}

// firstCopy asks access points in turn, until one gives a good copy.
func (n *node) firstCopy(ctx context.Context, copies []cityCopy, want title.Chunk) ([]byte, error) {
	if len(copies) == 0 {
		return nil, errNotInCity
	}
	credential, err := n.host.Authority.Issue(trust.RoleOrigin, n.host.Self.Name)
	if err != nil {
		return nil, err
	}
	transport := wire.NewTransport(credential.APTLS(""), nil)
	transport.DisableKeepAlives = true
	defer transport.CloseIdleConnections()
	for _, c := range copies {
		data, err := fetchCopy(ctx, transport, c.address, c.id, want)
		if err == nil {
			return data, nil
		}
		n.host.Log.Debug("an access point gave no copy of a lost chunk", "address", c.address, "error", err)
	}
	return nil, errNotInCity
}

// fetchCopy gives a copy that it has verified.
func fetchCopy(ctx context.Context, transport http.RoundTripper, address string, id chunk.ID, want title.Chunk) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(holderWait, cancel)
	defer patience.Stop()
	body, err := apapi.Peers{Transport: transport}.Chunk(ctx, address, id)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, want.Size)
	for step := range slices.Chunk(data, holderStep) {
		_, err = io.ReadFull(body, step)
		if err != nil {
			return nil, err
		}
		patience.Reset(holderWait)
	}
	err = title.Verify(title.Object{Hash: want.Hash, Data: data})
	if err != nil {
		return nil, err
	}
	return data, nil
}
