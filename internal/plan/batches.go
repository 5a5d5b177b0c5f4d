package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// A chain's old titles are dealt into this many batches, and its new ones into as many again. More
	// would fit links more closely, but a batch's number is one byte.
	batches = 96
	// A batch is moved to make room only if this part of what it frees is on disks that are short of
	// it. Less would drop copies all over the city for the sake of a few full disks.
	leastNeeded = 0.25
)

// batch is some titles that move in the same link of a chain.
type batch struct {
	entries []*placement.Entry
	// brings and frees are the bytes that the move adds to each disk, and takes from it.
	brings, frees []int64
	// unplaced is the size of the chunks that have copies, and have none in the new plan.
	unplaced int64
	// gain is the room that the move leaves on all disks together. It is negative if it takes room.
	gain int64
}

// deal puts the titles of a new chain in like batches, the old ones apart from the new.
func (c *catalogue) deal(entries []placement.Entry) {
	weights, arriving := map[uint64]float64{}, map[uint64]bool{}
	for _, e := range entries {
		if slot, ok := c.slots[e.Track]; ok {
			weights[e.Title] = max(weights[e.Title], c.demand.Popularity[slot])
			arriving[e.Title] = len(e.Spans) == 0
		}
	}
	batchOf, dealt := map[uint64]uint8{}, map[bool]int{}
	for _, title := range slices.SortedFunc(maps.Keys(weights), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	}) {
		// The stride keeps the few most popular titles apart, which would else all be in one link.
		batchOf[title] = uint8(dealt[arriving[title]] * 37 % batches)
		if arriving[title] {
			batchOf[title] += batches
		}
		dealt[arriving[title]]++
	}
	for i := range entries {
		entries[i].Batch = batchOf[entries[i].Title]
	}
}

// waiting gives the batches that a chain has yet to move, in order.
func (s *start) waiting(chain *placement.Placement) []batch {
	dealt, entries := make([][]*placement.Entry, math.MaxUint8+1), chain.Table.Entries()
	for i := range entries {
		if e := &entries[i]; e.Layer == 0 && s.track(e.Track) != nil {
			dealt[e.Batch] = append(dealt[e.Batch], e)
		}
	}
	dealt = slices.DeleteFunc(dealt, func(entries []*placement.Entry) bool { return len(entries) == 0 })
	index := chain.Index()
	return parallel.Map(len(dealt), func(i int) batch { return s.weigh(dealt[i], chain, index) })
}

// weigh works out what the move of some tracks does to each disk.
func (s *start) weigh(entries []*placement.Entry, chain *placement.Placement, index *placement.Index) batch {
	aps := len(chain.Shares)
	b := batch{entries: entries, brings: make([]int64, aps), frees: make([]int64, aps)}
	// holds has the stamp of the last chunk that each access point was found to hold.
	holds, stamp := make([]int32, aps), int32(0)
	var was []placement.Cut
	for _, e := range entries {
		track := s.track(e.Track)
		was = was[:0]
		chain.Table.Walk(e, func(_, lane int32, level placement.Level) { was = append(was, placement.NewCut(lane, level)) })
		chain.Table.Walk(&placement.Entry{Track: e.Track, Root: e.Root, Layer: 1, Spans: e.Next}, func(i, lane int32, level placement.Level) {
			var before []int32
			if int(i) < len(was) {
				before = index.Holding(was[i].Lane(), was[i].Level())
			}
			after, size := index.Holding(lane, level), track.Size(min(i, track.Count-1))
			stamp++
			for _, ap := range before {
				holds[ap] = stamp
				b.frees[ap] += size
			}
			for _, ap := range after {
				if holds[ap] == stamp {
					b.frees[ap] -= size
				} else {
					b.brings[ap] += size
				}
			}
			if len(before) > 0 && len(after) == 0 {
				b.unplaced += size
			}
		})
	}
	b.gain = sum(b.frees) - sum(b.brings)
	return b
}

// workingRoom is the room in which a chain keeps a backhaul busy: one link, and the next to fill ahead.
// It is what a link can use of the default reserve.
func (s *start) workingRoom(ap int) int64 {
	return int64((DefaultReserve - linkKeptFree) * float64(s.in.APs[ap].Disk))
}

// order gives a new chain's batches in the order in which they are to move. One that frees room waits
// until the next that takes room needs it, and goes later the more chunks it leaves with no copy.
//
// If the chain must begin by making room, opening counts the batches for that. They go by themselves,
// so that nobody waits long for the room.
func (s *start) order(chain *placement.Placement) (ordered []batch, opening int) {
	var taking, freeing []batch
	for _, b := range s.waiting(chain) {
		if b.gain > 0 {
			freeing = append(freeing, b)
		} else {
			taking = append(taking, b)
		}
	}
	slices.SortStableFunc(freeing, func(a, b batch) int {
		return cmp.Compare(float64(a.unplaced)/float64(a.gain), float64(b.unplaced)/float64(b.gain))
	})
	f := s.newRoomForecast(chain, taking)
	opening = math.MaxInt
	for i, next := range taking {
		for len(freeing) > 0 {
			at := slices.IndexFunc(freeing, f.neededFor(next))
			if at < 0 && i < len(taking)-1 && !f.nearEnd() {
				break
			}
			at = max(at, 0)
			ordered = append(ordered, freeing[at])
			f.move(freeing[at])
			freeing = slices.Delete(freeing, at, at+1)
		}
		if i == 0 && f.hasMadeRoom() {
			opening = len(ordered)
		}
		ordered = append(ordered, next)
		f.move(next)
	}
	return append(ordered, freeing...), opening
}

// roomForecast follows each disk through a chain that has yet to begin.
type roomForecast struct {
	*start
	// room is what a link could take, and coming what the batches that take room have yet to bring.
	room, coming []int64
}

func (s *start) newRoomForecast(chain *placement.Placement, taking []batch) *roomForecast {
	f := &roomForecast{start: s, room: make([]int64, len(s.used)), coming: make([]int64, len(s.used))}
	lanes := s.model.lanes(chain.Table)
	for ap := range f.room {
		if chain.Unconfirmed[ap] {
			continue
		}
		withdrawn := max(s.used[ap]-held(lanes, chain.Shares[ap]), 0)
		f.room[ap] = s.linkRoom(ap) + withdrawn
		for _, b := range taking {
			f.coming[ap] += b.brings[ap]
		}
	}
	return f
}

func (f *roomForecast) move(b batch) {
	takes := b.gain <= 0
	for ap, bytes := range b.brings {
		f.room[ap] += b.frees[ap] - bytes
		if takes {
			f.coming[ap] -= bytes
		}
	}
}

// neededFor gives a test of whether a batch frees room that the next one is short of.
func (f *roomForecast) neededFor(next batch) func(batch) bool {
	short := make([]int64, len(f.room))
	for ap, room := range f.room {
		wanted := max(next.brings[ap], min(f.workingRoom(ap), f.coming[ap]))
		short[ap] = max(wanted-room, 0)
	}
	return func(b batch) bool {
		var needed int64
		for ap, bytes := range short {
			needed += min(bytes, max(b.frees[ap]-b.brings[ap], 0))
		}
		return float64(needed) >= leastNeeded*float64(b.gain)
	}
}

// nearEnd reports whether all that is to come fits in the working room. It then needs all the room
// that the plan has for it, and can go in one link.
func (f *roomForecast) nearEnd() bool {
	var working int64
	for ap := range f.room {
		working += f.workingRoom(ap)
	}
	return sum(f.coming) <= working
}

// hasMadeRoom reports whether the disks have more room than under the active placement.
func (f *roomForecast) hasMadeRoom() bool {
	var made int64
	for ap, room := range f.room {
		if !f.now.Unconfirmed[ap] {
			made += room - f.linkRoom(ap)
		}
	}
	return made > 0
}
