package cut

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
)

// ffmpeg closes a jump by the first packet after it. If that is of sound, the two pictures may overlap, and a frame is lost.
// Such a broadcast is cut from a copy in which each part begins when the one before it has ended.

// A part is what lies between two splices of a broadcast.
type part struct {
	picture []airedPacket
	// shift is the seconds that are added to its times.
	shift float64
}

type splices []part

// splicedParts gives nil unless a broadcast's clock jumps, and the file marks every jump.
func splicedParts(r recording, airings map[int]airing, c clock) (all splices) {
	picture, from := airings[r.picture.Index].packets, 0
	for i, step := range c.steps {
		if !math.IsNaN(step) {
			continue
		}
		if !r.breaksBetween(picture[i-1], picture[i]) {
			return nil
		}
		all, from = append(all, part{picture: picture[from:i]}), i
	}
	if all == nil {
		return nil
	}
	all = append(all, part{picture: picture[from:]})
	all.abut(r, airings, c.usual)
	return all
}

// of gives the part that a packet belongs to. Near a splice the streams are mingled, so its place alone doesn't tell.
func (all splices) of(at int64, decoded float64) int {
	next, _ := slices.BinarySearchFunc(all, at+1, func(p part, at int64) int { return byPlace(p.picture[0], at) })
	own := max(next-1, 0)
	picture := all[own].picture
	after, _ := slices.BinarySearchFunc(picture, at+1, byPlace)
	here := picture[max(after-1, 0)].decoded
	apart := func(a, b float64) float64 { return math.Abs(math.Remainder(a-b, container.TSPeriod)) }

	best, least := own, apart(decoded, here)
	consider := func(other int, ownEdge, itsEdge airedPacket) {
		distance := apart(here, ownEdge.decoded) + apart(itsEdge.decoded, decoded)
		if distance < least {
			best, least = other, distance
		}
	}
	if own > 0 {
		before := all[own-1].picture
		consider(own-1, picture[0], before[len(before)-1])
	}
	if next < len(all) && next > own {
		consider(next, picture[len(picture)-1], all[next].picture[0])
	}
	return best
}

// abut shifts each part so that its picture follows on, and then by whole frames until no sound overlaps either.
func (all splices) abut(r recording, airings map[int]airing, frame float64) {
	// needs has the least shift of each part against the one before it, for each stream.
	needs := make([][]float64, len(all))
	for _, s := range r.timed() {
		packets := make([][]airedPacket, len(all))
		for _, p := range airings[s.Index].packets {
			i := all.of(p.at, p.decoded)
			packets[i] = append(packets[i], p)
		}
		step := airings[s.Index].usualStep()
		for i := 1; i < len(all); i++ {
			before, after := packets[i-1], packets[i]
			if len(before) > 0 && len(after) > 0 {
				shown := slices.MaxFunc(before, byShown).shown - slices.MinFunc(after, byShown).shown
				needs[i] = append(needs[i], step+shown, step+before[len(before)-1].decoded-after[0].decoded)
			}
		}
	}
	for i := 1; i < len(all); i++ {
		if len(needs[i]) > 0 && frame > 0 {
			held := math.Ceil((slices.Max(needs[i])-needs[i][0])/frame - rateSlack)
			all[i].shift = all[i-1].shift + needs[i][0] + held*frame
		}
	}
}

func byShown(a, b airedPacket) int { return cmp.Compare(a.shown, b.shown) }

// rejoin surveys a copy of a spliced broadcast that has no jumps. It reports false if that doesn't keep every frame either.
func rejoin(ctx context.Context, dir string, r recording, frames int) (copied recording, t timeline, ok bool, err error) {
	path := filepath.Join(dir, "rejoined.ts")
	err = r.parts.write(path, r.path)
	if err != nil {
		return copied, t, false, err
	}
	r.Pauses = keepPauses // The gaps that are left have been found to be pauses.
	copied, err = probe(ctx, dir, path, r.Options)
	if err == nil {
		t, err = survey(ctx, dir, copied)
	}
	ok = err == nil && !copied.clock.isMended() && len(t.source) == frames && lateFrames(copied, t) == nil
	return copied, t, ok, ctx.Err()
}

func (all splices) write(path, source string) error {
	from, closeSource, err := openWhole(source)
	if err != nil {
		return err
	}
	defer closeSource()
	to, err := os.Create(path)
	if err != nil {
		return err
	}
	err = container.RetimeTS(to, from, func(at int64, decoded float64) float64 { return all[all.of(at, decoded)].shift })
	return errors.Join(err, to.Close())
}
