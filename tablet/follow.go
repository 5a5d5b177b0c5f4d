package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/link"
)

const (
	// atlasLife is how long a tablet on a route goes without asking whether the atlas has changed. Asking
	// costs one small request, and a new access point or timetable is in no hurry.
	atlasLife = 10 * time.Minute
	// atlasWithin bounds a wait on an access point that never sends the atlas. The next try goes on from the same byte.
	atlasWithin = 20 * time.Second
	// mostSkipped is how many access points a vehicle may drive past unjoined. It is kept small, or
	// on a route that comes back the tablet would take one behind it for the same one on the way back.
	mostSkipped = 3
	// mostRevisited is how far back the Wi-Fi may go, where streets run close. Further back, the vehicle has begun its next run.
	mostRevisited = 8
)

// follower keeps a tablet's place on a Route.
type follower struct {
	// route is nil unless one is being followed.
	route *Route
	// line is the timetable's name for the route's line, once the atlas has given it.
	line string
	// passes lists the access points of the whole route, or else err says why it can't.
	passes []int32
	err    error
	// next is the place in passes of the first one ahead.
	next int

	atlas  *atlas.Atlas
	digest title.Hash
	// asking is set while an access point is asked for the atlas, and asked is raised afterwards.
	asking bool
	asked  signal
	askDue time.Time
	// coming is what has come of the next atlas. It belongs to the task that is asking.
	coming catalog.ResumableBlob
}

func (eng *engine) follow(ctx context.Context, route Route) ([]int32, error) {
	if err := route.Check(); err != nil {
		return nil, err
	}
	route.Course = slices.Clone(route.Course)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	f := &eng.follower
	f.route, f.next = &route, 0
	eng.trace()
	if f.err != nil { // A newer atlas may know better.
		f.askDue = time.Time{}
	}
	eng.refreshAtlas()
	for f.err != nil && f.asking && f.route == &route {
		if eng.await(ctx, &f.asked) != nil {
			break
		}
	}
	if f.route != &route {
		return nil, errors.New("another route was set meanwhile")
	}
	return f.lap(), f.err
}

// trace turns the route into access points, and keeps the tablet's place among them.
func (eng *engine) trace() {
	f := &eng.follower
	behind := f.passes[:f.next]
	f.line, f.passes, f.err = "", nil, ErrRouteKept
	if f.atlas != nil {
		f.passes, f.err = f.route.Passes(f.atlas)
		f.line = f.atlas.LineName(f.route.Line, f.route.Direction, f.route.Towards)
	}
	f.next = placeAfter(behind, f.passes)
	if eng.radio != nil {
		f.pass(eng.radio.ap)
	}
	eng.trip.SetRoute(f.horizon())
}

// placeAfter gives the place in a route's access points that follows those behind, which are from an older list of
// them. It goes by the last that both have. The second time that the route came by one is still the second.
func placeAfter(behind, passes []int32) int {
	places, times := map[int32][]int{}, map[int32]int{}
	for place, ap := range passes {
		places[ap] = append(places[ap], place)
	}
	next := 0
	for _, ap := range behind {
		if times[ap] < len(places[ap]) {
			next = places[ap][times[ap]] + 1
		}
		times[ap]++
	}
	return next
}

// ahead is nil if the route is not known.
func (f *follower) ahead() []int32 { return f.passes[f.next:] }

// again gives what follows the end of a loop, and nil for any other route.
func (f *follower) again() []int32 {
	if len(f.passes) > 2 && f.passes[0] == f.passes[len(f.passes)-1] {
		return f.passes[1:]
	}
	return nil
}

// lap gives the access points ahead, and on a loop those of one whole round.
func (f *follower) lap() []int32 {
	lap := append([]int32{}, f.ahead()...)
	return append(lap, f.again()[:max(len(f.again())-len(lap), 0)]...)
}

// horizon gives the access points ahead, and on a loop as many rounds as a guide looks at.
func (f *follower) horizon() []int32 {
	horizon := slices.Clip(f.ahead())
	for again := f.again(); again != nil && len(horizon) < guide.KnownHops; {
		horizon = append(horizon, again...)
	}
	return horizon
}

// followTo moves along the route to an access point that the tablet has joined.
func (eng *engine) followTo(ap int32) {
	f := &eng.follower
	if f.route == nil {
		return
	}
	f.pass(ap)
	eng.trip.SetRoute(f.horizon())
	eng.refreshAtlas()
}

// pass finds an access point on the route, which may come by it more than once.
func (f *follower) pass(ap int32) {
	behind := f.passes[max(f.next-mostRevisited, 0):f.next]
	if len(behind) > 0 && behind[len(behind)-1] == ap {
		return
	}
	ahead := slices.Index(f.lap(), ap)
	anywhere := slices.Index(f.passes, ap)
	switch {
	case ahead >= 0 && ahead <= mostSkipped:
		f.next += ahead + 1
	case slices.Contains(behind, ap):
	case ahead >= 0:
		f.next += ahead + 1
	case anywhere >= 0:
		f.next = anywhere + 1
	}
	if f.next > len(f.passes) {
		f.next -= len(f.again())
	}
}

// refreshAtlas asks the access point in range for the atlas, if that is due.
func (eng *engine) refreshAtlas() {
	f, r := &eng.follower, eng.radio
	if r == nil || f.asking || time.Now().Before(f.askDue) || eng.life.Err() != nil {
		return
	}
	f.asking = true
	have := f.digest
	eng.spawn(func() {
		digest, newer, err := r.downloadAtlas(have, &f.coming)

		eng.mu.Lock()
		defer eng.mu.Unlock()
		defer f.asked.raise()
		f.asking = false
		if err != nil {
			slog.Debug("can't download the atlas", "error", err)
			eng.spawn(eng.retryAtlas)
			return
		}
		f.askDue = time.Now().Add(atlasLife)
		f.digest, f.atlas = digest, cmp.Or(newer, f.atlas)
		if newer == nil || f.route == nil {
			return
		}
		eng.trace()
		if f.err != nil {
			slog.Warn("the route can't be followed", "error", f.err)
		}
	})
}

// retryAtlas is for a vehicle that stays where it is, as a bus does at its terminus.
func (eng *engine) retryAtlas() {
	pause.For(eng.life, link.DownloadRetry)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if eng.follower.route != nil {
		eng.refreshAtlas()
	}
}

// downloadAtlas gives no atlas if the access point has the one that the tablet has.
func (r *radio) downloadAtlas(have title.Hash, coming *catalog.ResumableBlob) (title.Hash, *atlas.Atlas, error) {
	ctx, cancel := context.WithTimeout(r.Ctx, atlasWithin)
	defer cancel()
	digest, err := r.Client.AtlasDigest(ctx)
	if err != nil || digest == have {
		return digest, nil, err
	}
	encoded, err := coming.Finish(ctx, r.Client, digest)
	if err != nil {
		return digest, nil, fmt.Errorf("atlas %s: %w", digest, err)
	}
	newer, err := atlas.Decode(encoded)
	return digest, newer, err
}

func (eng *engine) setRoute(ahead []int32) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.follower.route = nil
	eng.trip.SetRoute(slices.Clone(ahead))
}
