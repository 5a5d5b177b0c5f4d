package rollout

import (
	"math/bits"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// Feeds names the peers from which an access point fills one lane of a share.
//
// A chunk's holders are a prefix of its lane's ranking, so any access point further up holds all
// that this one needs, or will. The first feed is a few places up: everyone then sends about as
// much as it receives. The others are far up, so that a new chunk reaches the end of a long ranking
// in a few steps. Only the first of a ranking has no feed, and takes the lane from the origin.
// Where one can't feed, the next one up takes its place.
func (l *Layout) Feeds(ap int32, share *placement.Share, lane int32) duty.Feeds {
	const near = 16
	feeds := duty.Feeds{From: [...]int32{duty.Origin, duty.Origin, duty.Origin}}
	// An unconfirmed access point's share may be on an older table, whose lanes are not ranked.
	table := share.Table().Digest()
	isEnd := l.end != nil && table == l.end.Digest()
	if !isEnd && table != l.Table.Digest() {
		return feeds
	}
	aps, _ := l.index.Ranking(lane)
	level := share.Reach()[share.ReachOf(lane)].Level()
	further := len(l.index.Holding(lane, level-1))
	place, _ := slices.BinarySearch(l.index.Holding(lane, level)[further:], ap)
	rank := further + place
	if rank == 0 {
		return feeds
	}
	spread := int((uint32(lane)*0x9e3779b1 ^ uint32(ap)*0x85ebca6b) >> 8)
	n := 0
	feeds.Depth = uint8(bits.Len(uint(rank)))
	for _, i := range []int{rank - 1 - int(lane)%near%rank, rank / 2, spread % rank} {
		for i >= 0 && !l.canFeed(aps[i], lane) {
			i--
		}
		if i >= 0 && aps[i] != ap && !slices.Contains(feeds.From[:], aps[i]) {
			feeds.From[n], n = aps[i], n+1
		}
	}
	return feeds
}

// canFeed reports whether peers may wait for an access point to give them a lane. A slow one would
// set their pace, and one with a gap there would keep them waiting for a chunk that never comes.
func (l *Layout) canFeed(ap, lane int32) bool {
	_, slow := slices.BinarySearch(l.slow, ap)
	_, gapped := slices.BinarySearch(l.gapped[ap], lane)
	return !slow && !gapped
}

// gappedLanes lists, in rising order, the lanes in which a share has gaps.
func gappedLanes(share *placement.Share) (lanes []int32) {
	for e := range share.EachException {
		if !e.Held {
			lanes = append(lanes, e.Place.Lane())
		}
	}
	slices.Sort(lanes)
	return slices.Clone(slices.Compact(lanes))
}
