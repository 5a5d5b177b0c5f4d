package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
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
	return n.firstCopy(ctx, t.someHolders(id), id, want)
}

// someHolders gives the addresses of a few access points that have reported a chunk, and then of a few working
// ones that the active placement has given it.
func (t *term) someHolders(id chunk.ID) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var placed []int32
	if active := t.leader.Snapshot().Active; active != nil {
		placed = active.Index().Holders(id, nil)
	}
	keeping := t.leader.Keeping(id)
	placed = slices.DeleteFunc(placed, func(ap int32) bool { return !t.leader.Holds(ap) || slices.Contains(keeping, ap) })
	return slices.Concat(t.drawAddresses(keeping, holdersAsked), t.drawAddresses(placed, holdersAsked))
}

// drawAddresses needs t.mu.
func (t *term) drawAddresses(aps []int32, most int) (addresses []string) {
	rand.Shuffle(len(aps), func(i, j int) { aps[i], aps[j] = aps[j], aps[i] })
	for _, ap := range aps[:min(len(aps), most)] {
		addresses = append(addresses, t.roster.members[ap].Address)
	}
	return addresses
}

// firstCopy asks access points in turn, until one gives a good copy.
func (n *node) firstCopy(ctx context.Context, addresses []string, id chunk.ID, want title.Chunk) ([]byte, error) {
	if len(addresses) == 0 {
		return nil, errNotInCity
	}
	credential, err := n.host.Authority.Issue(trust.RoleOrigin, n.host.Self.Name)
	if err != nil {
		return nil, err
	}
	transport := wire.NewTransport(credential.APTLS(""), nil)
	transport.DisableKeepAlives = true
	defer transport.CloseIdleConnections()
	for _, address := range addresses {
		data, err := fetchCopy(ctx, transport, address, id, want)
		if err == nil {
			return data, nil
		}
		n.host.Log.Debug("an access point gave no copy of a lost chunk", "address", address, "error", err)
	}
	return nil, errNotInCity
}

// fetchCopy gives a copy that it has verified.
func fetchCopy(ctx context.Context, transport *http.Transport, address string, id chunk.ID, want title.Chunk) ([]byte, error) {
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
	err = title.Verify(title.Object{Hash: want.Hash, Data: data})
	if err != nil {
		return nil, err
	}
	return data, nil
}
