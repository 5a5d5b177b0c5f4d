package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// holdersAsked is how many access points one attempt at a lost chunk tries. The next attempt draws others.
	holdersAsked = 3
	// holderWait lets a chunk of 3 MB come at 1 Mbps.
	holderWait = 30 * time.Second
)

// fromCity is origin.Host's FromCity. Only the leader fetches, so that a chunk crosses the backhaul once.
func (n *node) fromCity(ctx context.Context, id chunk.ID, want title.Chunk) (data []byte, found bool) {
	t := n.leading()
	if t == nil || ctx.Err() != nil {
		return nil, false
	}
	for _, address := range t.someHolders(id) {
		data, err := n.fetchCopy(ctx, address, id, want)
		if err == nil {
			return data, true
		}
		n.host.Log.Debug("an access point gave no copy of a lost chunk", "address", address, "error", err)
	}
	return nil, false
}

// someHolders gives the addresses of a few working access points that the active placement has given a chunk.
func (t *term) someHolders(id chunk.ID) (addresses []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	active := t.leader.Snapshot().Active
	if active == nil {
		return nil
	}
	holders := slices.DeleteFunc(active.Index().Holders(id, nil), func(ap int32) bool { return !t.leader.Holds(ap) })
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	for _, ap := range holders[:min(len(holders), holdersAsked)] {
		addresses = append(addresses, t.roster.members[ap].Address)
	}
	return addresses
}

func (n *node) fetchCopy(ctx context.Context, address string, id chunk.ID, want title.Chunk) ([]byte, error) {
	credential, err := n.host.Authority.Issue(trust.RoleOrigin, n.host.Self.Name)
	if err != nil {
		return nil, err
	}
	transport := wire.NewTransport(credential.APTLS(""), nil)
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, holderWait)
	defer cancel()
	body, err := apapi.Peers{Transport: transport}.Chunk(ctx, address, id)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := wire.ReadAll(body, int64(want.Size), int64(want.Size))
	if err != nil {
		return nil, err
	}
	return data, title.Verify(title.Object{Hash: want.Hash, Data: data})
}
