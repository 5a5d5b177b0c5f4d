package fleet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
)

const (
	// holdersAsked is how many access points one attempt at a lost chunk tries. The next attempt draws others.
	holdersAsked = 3
	// unknownAtOnce is how many are asked at a time after a restore, when any may have it and few do.
	unknownAtOnce = 32
	// holderWait lets a chunk of 3 MB come at 1 Mbps.
	holderWait = 30 * time.Second
)

// fromCity is origin.Host's FromCity. Only the leader fetches, so that a chunk crosses the backhaul once.
func (n *node) fromCity(ctx context.Context, id chunk.ID, want title.Chunk) ([]byte, error) {
	t := n.leading()
	if t == nil {
		return nil, errNoLeader
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	data, err := n.firstCopy(ctx, t.someHolders(id), 1, id, want)
	if err == nil {
		return data, nil
	}
	unknown := t.unknownDisks()
	if len(unknown) == 0 {
		return nil, err
	}
	return n.firstCopy(ctx, unknown, unknownAtOnce, id, want)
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

// unknownDisks gives the addresses of those that may have any chunk, since they serve a placement from after the backup and report none.
func (t *term) unknownDisks() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	aps := slices.Concat(t.leader.MayHoldAnything(now()), t.leader.Latecomers())
	return t.drawAddresses(aps, len(aps))
}

// drawAddresses needs t.mu.
func (t *term) drawAddresses(aps []int32, most int) (addresses []string) {
	rand.Shuffle(len(aps), func(i, j int) { aps[i], aps[j] = aps[j], aps[i] })
	for _, ap := range aps[:min(len(aps), most)] {
		addresses = append(addresses, t.roster.members[ap].Address)
	}
	return addresses
}

// firstCopy asks so many access points at a time, until one gives a good copy. Its errors are those of FromCity.
func (n *node) firstCopy(ctx context.Context, addresses []string, atOnce int, id chunk.ID, want title.Chunk) ([]byte, error) {
	if len(addresses) == 0 {
		return nil, origin.ErrNotInCity
	}
	credential, err := n.host.Authority.Issue(trust.RoleOrigin, n.host.Self.Name)
	if err != nil {
		return nil, err
	}
	transport := wire.NewTransport(credential.APTLS(""), nil)
	transport.DisableKeepAlives = true
	defer transport.CloseIdleConnections()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	var found atomic.Pointer[[]byte]
	var askers errgroup.Group
	askers.SetLimit(atOnce)
	for _, address := range addresses {
		if asking.Err() != nil {
			break
		}
		askers.Go(func() error {
			data, err := fetchCopy(asking, transport, address, id, want)
			if err == nil {
				found.Store(&data)
				stop()
				return nil
			}
			n.host.Log.Debug("an access point gave no copy of a lost chunk", "address", address, "error", err)
			if errors.Is(err, origin.ErrNotInCity) {
				return nil
			}
			return err
		})
	}
	unanswered := askers.Wait()
	if data := found.Load(); data != nil {
		return *data, nil
	}
	return nil, cmp.Or(unanswered, ctx.Err(), origin.ErrNotInCity)
}

// fetchCopy gives origin.ErrNotInCity if the access point has no good copy. One that is only busy may have.
func fetchCopy(ctx context.Context, transport *http.Transport, address string, id chunk.ID, want title.Chunk) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, holderWait)
	defer cancel()
	body, err := apapi.Peers{Transport: transport}.Chunk(ctx, address, id)
	if verdict, refused := apapi.Refused(err); refused && verdict == bidding.NotHeld {
		return nil, origin.ErrNotInCity
	}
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
		return nil, errors.Join(origin.ErrNotInCity, err)
	}
	return data, nil
}
