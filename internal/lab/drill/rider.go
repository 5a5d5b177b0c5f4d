package drill

import (
	"context"
	"math"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/lab/nginxcache"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

// A rider is a vehicle in a drill on nginx. It makes a tablet's choices with package fetch, and
// carries them out in plain HTTP. nginx makes no offers, so the rider is shown the cache's folder.
// All its state belongs to the goroutine in ride, which others reach through news.
type rider struct {
	*cacheDrill
	players *score.Scorer
	views   []int32 // still to come
	news    chan func()

	trip     *fetch.Trip
	cellular *http.Client
	radio    *visit   // nil out of range
	viewing  *viewing // nil between views
}

type visit struct {
	tablet.Contact
	client *http.Client
}

type viewing struct {
	index   int32
	track   *chunk.Track
	player  *score.Player
	fetch   *fetch.View
	arrived map[int32]float64
	gets    map[fetch.GetID]context.CancelFunc
}

func newRider(d *cacheDrill, players *score.Scorer, views []int32) *rider {
	return &rider{cacheDrill: d, players: players, views: views, news: make(chan func()), trip: fetch.NewTrip()}
}

func plainClient(link tablet.Link) *http.Client {
	return &http.Client{Transport: link.Wrap(wire.NewTransport(nil, link.Dial))}
}

func (r *rider) ride(ctx context.Context, vehicle *scenario.Vehicle) {
	replay, cellular := r.airwaves.equip(ctx, vehicle, r.Zero, func(ap int32) string { return r.caches[ap].Address }, nil)
	r.cellular = plainClient(cellular)
	go replay.Locate(ctx, func(inRange context.Context, c tablet.Contact) {
		r.tell(ctx, func() {
			r.radio = &visit{c, plainClient(c.Link)}
			r.trip.Enter(r.now(), c.AP)
		})
		<-inRange.Done()
		r.tell(ctx, func() {
			r.radio = nil
			r.trip.Leave()
		})
	})
	for {
		wake := r.watch(r.now())
		if r.viewing != nil {
			wake = min(wake, r.obey(ctx, r.viewing.fetch.Step(r.now())))
		}
		select {
		case <-ctx.Done():
			return
		case event := <-r.news:
			event()
		case <-time.After(time.Until(r.at(min(wake, r.City.ScoreToS+1)))):
		}
	}
}

func (r *rider) tell(ctx context.Context, event func()) {
	select {
	case r.news <- event:
	case <-ctx.Done():
	}
}

// watch starts, plays and ends views, and gives the time of its next change.
func (r *rider) watch(now float64) float64 {
	if v := r.viewing; v != nil {
		if wake := min(r.play(v, now), v.player.End()); now < wake {
			return wake
		}
		for _, cancel := range v.gets {
			cancel()
		}
		r.viewing = nil
	}
	if len(r.views) == 0 {
		return math.Inf(1)
	}
	index := r.views[0]
	view := r.Live.Views[index]
	if now < view.Start {
		return view.Start
	}
	config := fetch.ConfigFor(r.Policy.Policy(), &r.City.Physics)
	r.views, r.viewing = r.views[1:], &viewing{
		index: index, track: &r.tracks[view.Title], player: r.players.Player(index),
		fetch:   fetch.NewView(config, r.trip, view.Start, []*chunk.Track{&r.tracks[view.Title]}, view.First),
		arrived: map[int32]float64{}, gets: map[fetch.GetID]context.CancelFunc{},
	}
	return r.watch(now)
}

// play gives the player the chunks that it needs by now, and gives the time that it needs the next.
func (r *rider) play(v *viewing, now float64) float64 {
	for now < v.player.End() {
		next, at, more := v.player.Need()
		arrived, have := v.arrived[next]
		switch {
		case more && at > now:
			v.fetch.Playing(next, at)
			return at
		case !more || !have:
			return math.Inf(1)
		}
		v.player.Play(arrived, 0)
		r.trace.Add(trace.Entry{Arrival: &trace.Arrival{View: v.index, Seconds: arrived}})
	}
	return now
}

func (r *rider) obey(ctx context.Context, orders *fetch.Orders) (wake float64) {
	if orders.Guide != nil { // A plain cache has no guide.
		r.viewing.fetch.Guided(nil)
	}
	v, radio := r.viewing, r.radio
	for _, part := range orders.Drops {
		delete(v.arrived, part.Index)
	}
	for _, get := range orders.Gets {
		getting, cancel := context.WithCancel(ctx)
		v.gets[get.ID] = cancel
		go func() {
			defer cancel()
			got, err := r.get(getting, v.index, radio, get)
			r.tell(ctx, func() { r.ended(v, get, got, err) })
		}()
	}
	for _, id := range orders.Cancels {
		if cancel := v.gets[id]; cancel != nil {
			cancel()
		}
	}
	if len(orders.Looks) > 0 {
		go func() {
			offer := bidding.Offer{Placed: chunk.NewSet(v.track.Count)}
			for _, id := range r.contents(radio.AP) {
				if id.Track == v.track.ID {
					offer.Placed.Add(id.Index)
				}
			}
			pause.For(ctx, duration(r.City.RadioRTTMs/1000))
			r.tell(ctx, func() {
				if r.radio == radio {
					v.fetch.Offered([]bidding.Offer{offer})
				}
			})
		}()
	}
	return orders.Wake
}

// get makes one request, traces it, and gives the number of bytes that it brought.
func (r *rider) get(ctx context.Context, view int32, radio *visit, get fetch.Get) (int64, error) {
	t := trace.Transfer{Kind: score.Cellular, View: view, Chunk: get.Request.Chunk}
	client, address := r.cellular, r.origin
	if !get.Cellular {
		client, address, t.Kind, t.AP = radio.client, radio.Address, score.Passed, radio.AP
	}
	resp, err := getPlain(ctx, client, address, t.Chunk, get.Request.From)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.Header.Get(nginxcache.StatusHeader) == "HIT" {
		t.Kind = score.Placed
	}
	var got tally.Tally
	for buffer := make([]byte, 32<<10); err == nil; {
		var n int
		n, err = resp.Body.Read(buffer)
		got.Count(n)
	}
	var bytes int64
	for _, part := range got {
		t.First, t.Last = trace.At(part.First), trace.At(part.Last)
		t.Bytes = part.Bytes
		r.trace.Add(trace.Entry{Transfer: &t})
		bytes += part.Bytes
	}
	return bytes, nil
}

func (r *rider) ended(v *viewing, get fetch.Get, bytes int64, err error) {
	delete(v.gets, get.ID)
	if wire.Status(err) == http.StatusBadGateway {
		v.fetch.Answered(r.now(), get.ID, bidding.BackhaulBusy)
		return
	}
	index, outcome := get.Request.Chunk.Index, fetch.Cut
	if get.Request.From+bytes == v.track.Size(index) {
		outcome = fetch.Whole
		if _, had := v.arrived[index]; !had {
			v.arrived[index] = r.now()
		}
	}
	v.fetch.Ended(r.now(), get.ID, bytes, outcome)
}
