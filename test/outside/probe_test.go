//go:build linux

package outside

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
)

// What became of an ask, apart from the access point's own reasons.
const admitted, delivered, silent, broken, unanswered = "admitted", "delivered", "silent", "broken", "unanswered"

// carried is the newest placement that any client has seen.
type carried struct {
	record *placement.Record
	tree   *placement.Tree
}

// sawRecord records an activation, with its placement, the first time that one is shown.
func (t *town) sawRecord(ctx context.Context, r *placement.Record) {
	if r == nil {
		return
	}
	if _, known := t.placements.LoadOrStore(string(r.Message()), true); known {
		return
	}
	a := activation{Number: r.Number, Digest: title.Hash(r.Placement).String(), Signed: fleetapi.VerifyRecord(t.bundle, r) == nil}
	for i := 0; a.Blob == nil && i < len(t.each); i++ {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		a.Blob, _ = t.each[i].Blob(attempt, title.Hash(r.Placement))
		cancel()
	}
	note(t.recorder, &t.Activations, a)
	p, err := placement.Decode(a.Blob)
	if err != nil {
		t.placements.Delete(string(r.Message())) // The next sight of it tries again.
	} else if newest := t.newest.Load(); newest == nil || newest.record.Number.Less(r.Number) {
		t.newest.Store(&carried{r, p.Tree()})
	}
}

// A visit is one connection to an access point.
type visit struct {
	*town
	client *apapi.Client
	ap     int
	hello  apapi.Hello
	byPass bool
}

// visit comes as a tablet, which needs passes, or as the operator, who is given whatever the site holds.
func (t *town) visit(ctx context.Context, ap int, as trust.Dialer) (*visit, error) {
	client, err := apapi.Dial(ctx, apapi.Config{Address: t.aps[ap].address, Trust: as})
	return &visit{t, client, ap, apapi.Hello{Tablet: bidding.Tablet(rand.Uint64())}, as != trust.Dialer(t.operator)}, err
}

// showPasses shows that a view of each track began while it was open.
func (v *visit) showPasses(ctx context.Context, tracks []manifest) error {
	for _, m := range tracks {
		pass, has := v.passes.Load(m.Track)
		if !has { // It is known from an earlier release's record.
			continue
		}
		looks := []bidding.Look{{Track: m.Track}, {Track: m.Track}} // A lone look would have the site prepare for relays.
		_, err := v.client.Hello(ctx, apapi.Hello{Tablet: v.hello.Tablet, Looks: looks, Pass: pass.([]byte)})
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) sent() (number placement.Number) {
	if v.hello.Record != nil {
		number = v.hello.Record.Number
	}
	return number
}

// look records what the access point offers of some tracks.
func (v *visit) look(ctx context.Context, tracks []manifest, round census) (offer, error) {
	hello := v.hello
	for _, m := range tracks {
		hello.Looks = append(hello.Looks, bidding.Look{Track: m.Track})
	}
	o := offer{span: span{From: v.now()}, AP: v.ap, Sent: v.sent(), Placed: map[chunk.TrackID]chunk.Set{}, Census: round, ByPass: v.byPass}
	welcome, err := v.client.Hello(ctx, hello)
	if err != nil {
		return o, err
	}
	o.To, o.Number = v.now(), welcome.Number
	for i, look := range hello.Looks {
		o.Placed[look.Track] = welcome.Offers[i].Placed
	}
	note(v.recorder, &v.Offers, o)
	v.sawRecord(ctx, welcome.Record)
	return o, nil
}

// request asks for a chunk. One that follows an offer and is refused is followed by another look,
// which shows whether a switch came between.
func (v *visit) request(ctx context.Context, r bidding.Request, after offer) {
	a := ask{AP: v.ap, Chunk: r.Chunk, Offset: r.From, Within: float64(r.Within), Sent: v.sent(), Offered: after.Placed[r.Chunk.Track].Has(r.Chunk.Index)}
	a.ByPass = v.byPass
	starved := v.starvation(v.aps[v.ap])
	// The end of the run does not cut a request short, and only this limit shows one that hangs.
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Duration(r.Within+10)*time.Second)
	defer cancel()
	a.From, a.Looked = v.now(), after.From
	delivery, err := v.client.Chunk(limited, apapi.Ask{Tablet: v.hello.Tablet, Record: v.hello.Record, Request: r})
	a.VerdictAt, a.Verdict = v.now(), outcome(err, admitted)
	if err == nil {
		a.Number, a.Placed = delivery.Number, delivery.Placed
		a.Got, err = sumOf(delivery)
		a.Outcome = outcome(err, delivered)
		_ = delivery.Close()
	}
	a.To, a.Starved, a.Err = v.now(), starved(), text(err)
	if (a.Offered || a.Placed) && a.Outcome != delivered {
		again, err := v.look(limited, nil, "")
		a.Offered, a.Switched = a.Offered && err == nil && again.Number == after.Number, a.Number.Less(again.Number)
	}
	note(v.recorder, &v.Asks, a)
	if delivery != nil {
		v.sawRecord(ctx, delivery.Record)
	}
}

func outcome(err error, success string) string {
	switch verdict, refused := apapi.Refused(err); {
	case err == nil:
		return success
	case refused:
		return verdict.String()
	case errors.Is(err, apapi.ErrSilent):
		return silent
	case errors.Is(err, context.DeadlineExceeded):
		return unanswered
	}
	return broken
}

// probe calls on one access point after another, and most often on those that have had faults.
func (t *town) probe(ctx context.Context, rng *rand.Rand, as trust.Dialer, lately func() []int) {
	for rest(ctx, rng, 10*time.Millisecond, pollEvery) {
		ap := rng.IntN(len(t.aps))
		if troubled := lately(); len(troubled) > 0 && rng.IntN(3) == 0 {
			ap = pick(rng, troubled)
		}
		if v, err := t.visit(ctx, ap, as); err == nil {
			v.sample(ctx, rng)
			v.client.Close()
		}
	}
}

// sample takes offers, and then asks at once for some offered chunks and for some others.
func (v *visit) sample(ctx context.Context, rng *rand.Rand) {
	if newest := v.newest.Load(); newest != nil && rng.IntN(2) == 0 {
		v.hello.Record, v.hello.Proof = newest.record, newest.tree.Proof(int32(v.ap))
	}
	known := noted(v.recorder, &v.Manifests)
	tracks := slices.Clone(known[max(0, len(known)-apapi.MaxLooks/2):])
	for len(tracks) < apapi.MaxLooks {
		tracks = append(tracks, pick(rng, known))
	}
	if v.showPasses(ctx, tracks) != nil {
		return
	}
	o, err := v.look(ctx, tracks, "")
	if err != nil {
		return
	}
	var group sync.WaitGroup
	for range pick(rng, []int{2, 2, 4, 16}) {
		track := pick(rng, tracks).Track
		r := bidding.Request{
			Chunk: chunk.ID{Track: track, Index: rng.Int32N(titleChunks)}, From: pick(rng, []int64{0, 0, rng.Int64N(chunkBytes / 2)}),
			Within: pick(rng, []float32{0.3, 2, 2}), Stay: 10, Worth: 1, Relay: rng.IntN(3) == 0,
		}
		for tries := 0; tries < 100 && !r.Relay && !o.Placed[r.Chunk.Track].Has(r.Chunk.Index); tries++ {
			r.Chunk = chunk.ID{Track: pick(rng, tracks).Track, Index: rng.Int32N(titleChunks)}
		}
		group.Go(func() { v.request(ctx, r, o) })
	}
	group.Wait()
}
