package sim

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/sim/score"
)

// Causes splits late_share. A late chunk goes to the first cause that fits it.
type Causes struct {
	// ViewStart: it was one of the view's first three chunks.
	ViewStart float64 `json:"view_start"`
	// NoAirtime: an access point offered it in time, and did not send it.
	NoAirtime float64 `json:"no_airtime"`
	// NoCoverage: the tablet was out of range when it was due, and had been for a chunk's playing time.
	NoCoverage float64 `json:"no_coverage"`
	// WrongGuess: the tablet lately counted on meeting a copy, and met none.
	WrongGuess float64 `json:"wrong_route_guess"`
	// NoBackhaul: there was no copy within reach, and no backhaul was free to relay it.
	NoBackhaul float64 `json:"no_copy_and_no_backhaul"`
	// NeverPlayed: the view or the run ended while the player was behind.
	NeverPlayed float64 `json:"never_played"`
}

func (c *Causes) each() []*float64 {
	return []*float64{&c.ViewStart, &c.NoAirtime, &c.NoCoverage, &c.WrongGuess, &c.NoBackhaul}
}

func (c *Causes) add(other Causes) {
	for i, count := range other.each() {
		*c.each()[i] += *count
	}
}

// share turns counts of chunks into shares of the scored ones.
func (c *Causes) share(r *score.Result) {
	c.NeverPlayed = r.LateShare
	for _, count := range c.each() {
		*count /= max(float64(r.ScoredChunks), 1)
		c.NeverPlayed = max(c.NeverPlayed-*count, 0)
	}
}

// blame is what a view remembers in order to tell why a chunk was late.
type blame struct {
	onTime, offered, expected chunk.Set
	lastInRange               float64
}

func newBlame(track *chunk.Track) blame {
	return blame{onTime: chunk.NewSet(track.Count), offered: chunk.NewSet(track.Count), expected: chunk.NewSet(track.Count)}
}

func (v *seat) nominal(k *worker, index int32) float64 {
	view := &k.live.Views[v.view]
	return view.Start + k.city.StartupS + float64(index-view.First)*k.city.ChunkS
}

func (v *seat) sawOffer(k *worker, now float64, offer *bidding.Offer) {
	const notice = 60 // seconds before a deadline at which a wrong guess is too late to mend
	first := v.track.Before(now - v.nominal(k, 0))
	for w := int(first / 64); w < len(offer.Placed); w++ {
		inTime := ^uint64(0)
		if w == int(first/64) {
			inTime <<= first % 64
		}
		v.offered[w] |= offer.Placed[w] & inTime
	}
	for i := first; i < min(v.track.Before(now+notice-v.nominal(k, 0)), v.track.Count); i++ {
		if !v.onTime.Has(i) && v.fetch.Expects(i) {
			v.expected.Add(i)
		}
	}
}

func (v *seat) sawArrival(k *worker, now float64, row *score.Row) {
	if row.Kind != score.Cellular && row.Rendition == 0 && now <= v.nominal(k, row.Chunk)+1e-3 {
		v.onTime.Add(row.Chunk)
	}
}

// judge counts a chunk that is being played, if it was late.
func (v *seat) judge(k *worker, index int32) {
	const opening = 3
	due := v.nominal(k, index)
	switch {
	case v.onTime.Has(index) || due < k.city.ScoreFromS || due >= k.city.ScoreToS:
	case index-k.live.Views[v.view].First < opening:
		k.causes.ViewStart++
	case v.offered.Has(index):
		k.causes.NoAirtime++
	case !v.joined && v.lastInRange < due-k.city.ChunkS:
		k.causes.NoCoverage++
	case v.expected.Has(index):
		k.causes.WrongGuess++
	default:
		k.causes.NoBackhaul++
	}
}
