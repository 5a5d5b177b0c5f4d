package holder_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

var unknownLosses = duty.LostList{ID: duty.LossesUnknown}

func hashOf(id chunk.ID) [sha256.Size]byte { return sha256.Sum256(fmt.Append(nil, id)) }

// listOf has the hashes of some chunks. It does not say what the origin calls them.
func listOf(ids ...chunk.ID) duty.LostList {
	var marks []duty.Mark
	for _, id := range ids {
		marks = append(marks, duty.MarkOf(hashOf(id)))
	}
	return duty.NewLostList(marks)
}

// telling adds a list in one page to an order.
func telling(o *duty.Order, list duty.LostList) *duty.Order {
	return paging(o, list, 0, len(list.Marks))
}

func paging(o *duty.Order, list duty.LostList, from, to int) *duty.Order {
	o.Lost = duty.LostPage{Era: o.Seq.Era, List: list.ID, Length: len(list.Marks), From: from, Marks: list.Marks[from:to]}
	return o
}

func inEra(era uint32, o *duty.Order) *duty.Order {
	o.Seq.Era, o.Record.Number.Era = era, era
	return o
}

// filledWithALostChunk gives a disk that has taken and filled an order.
func filledWithALostChunk(t *testing.T, first *duty.Order) (r *rig, lost []chunk.ID) {
	r = newRig(t, 1e6)
	r.HashOf = hashOf
	r.take(first)
	return r, []chunk.ID{r.fill()[0].ID}
}

func (r *rig) storedIDs() []chunk.ID {
	return slices.SortedFunc(maps.Keys(r.stored), placement.CompareIDs)
}

func (r *rig) reportedIDs() (ids []chunk.ID) {
	for _, c := range r.Report(0).Copies {
		require.Equal(r.t, duty.MarkOf(hashOf(c.ID)), c.Mark)
		ids = append(ids, c.ID)
	}
	return ids
}

// workOnAFullDisk fails every save.
func (r *rig) workOnAFullDisk() {
	for range 10 {
		work, isDue := r.Work()
		for _, id := range work.Delete {
			delete(r.stored, id)
		}
		if work.Save != nil {
			r.Done(errors.New("full"))
		} else if isDue {
			r.Done(nil)
		}
	}
}

func TestAChunkThatTheOriginLacksIsKeptUntilItHasIt(t *testing.T) {
	for name, first := range map[string]*duty.Order{
		"active": order(1, 1, lanes(0), nil, nil), "pending": order(1, 1, nil, lanes(0), nil), "ahead": order(1, 1, nil, nil, lanes(0)),
	} {
		r, lost := filledWithALostChunk(t, first)
		r.take(telling(order(2, 2, lanes(1), nil, nil), listOf(lost...)))
		require.Equal(t, lost, r.storedIDs(), name)

		r.restart()
		r.work()
		r.take(telling(order(3, 3, lanes(2), nil, nil), listOf(lost...)))
		require.Equal(t, lost, r.reportedIDs(), name)
		require.Zero(t, r.offers(), name)
		require.Len(t, r.fill(), 4, "%s: filling goes on", name)
		require.Contains(t, r.stored, lost[0], name)

		r.take(order(3, 3, lanes(2), nil, nil))
		require.NotContains(t, r.stored, lost[0], name)
		require.Empty(t, r.reportedIDs(), name)
		require.Equal(t, duty.Inventory{Era: duty.FirstEra}, r.Report(0).Inventory, name)
	}
}

func TestNothingIsDeletedInANewEraUntilItsOriginHasSpoken(t *testing.T) {
	for name, begin := range map[string]func(*rig){
		"the losses are unknown": func(r *rig) { r.take(telling(inEra(2, order(2, 2, lanes(1), nil, nil)), unknownLosses)) },
		"the order has no word":  func(r *rig) { r.take(inEra(2, order(2, 2, lanes(1), nil, nil))) },
		"the order is still the backup's": func(r *rig) {
			o := telling(order(2, 2, lanes(1), nil, nil), unknownLosses)
			o.Lost.Era = 2
			r.take(o)
		},
		"a tablet brings the era": func(r *rig) {
			r.take(order(2, 1, lanes(0), lanes(1), nil))
			require.True(t, r.Contact(&placement.Record{Number: placement.Number{Era: 2, Serial: 2}, Placement: placement.Digest{1}}, nil))
			r.take(order(2, 1, lanes(0), lanes(1), nil)) // The origin that was replaced says that it lacks nothing.
		},
	} {
		r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
		begin(r)
		require.Len(t, r.stored, 4, name)
		r.restart()
		r.work()
		require.Len(t, r.stored, 4, name)
		r.take(telling(inEra(2, order(2, 2, lanes(1), nil, nil)), listOf(lost...)))
		require.Equal(t, lost, r.storedIDs(), name)
	}
}

func TestNothingIsDeletedWhileTheOriginMayLackTheChunksOfAnyTrack(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(2, 2, lanes(1), nil, nil), duty.NewLostList(append(listOf(lost...).Marks, duty.Mark(duty.AnyTrack)))))
	require.Len(t, r.stored, 4)
	require.Equal(t, lost, r.reportedIDs(), "other titles are mended meanwhile")
	r.take(telling(order(2, 2, lanes(1), nil, nil), listOf(lost...)))
	require.Equal(t, lost, r.storedIDs())
}

func TestAnOriginThatHasOnlyRestartedHoldsUpNoDeleting(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(1, 1, lanes(0), nil, nil), listOf(lost...)))
	r.take(telling(order(2, 2, lanes(1), nil, nil), unknownLosses))
	require.Equal(t, lost, r.storedIDs())
}

func TestADiskThatWasAwayDeletesNothingBeforeItsFirstOrder(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	give(t, r.Holder, order(2, 2, lanes(1), nil, nil), table)
	work, _ := r.Work()
	r.state = work.Save // The power fails before the old share is deleted.
	r.restart()
	r.work()
	require.Len(t, r.stored, 4)
	r.take(telling(inEra(2, order(1, 2, lanes(1), nil, nil)), listOf(lost...)))
	require.Equal(t, lost, r.storedIDs())
}

func TestADiskTooFullToSaveKeepsLostChunksAndThenFreesThem(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(2, 2, lanes(1), nil, nil), listOf(r.storedIDs()...)))
	for range 2 {
		give(t, r.Holder, telling(order(3, 3, lanes(2), nil, nil), listOf(lost...)), table)
		r.workOnAFullDisk()
		require.Equal(t, lost, r.storedIDs())
		require.Equal(t, lost, r.reportedIDs())
		r.restart()
		r.workOnAFullDisk()
		require.Equal(t, lost, r.storedIDs())
	}
	give(t, r.Holder, order(3, 3, lanes(2), nil, nil), table)
	r.workOnAFullDisk()
	require.Empty(t, r.stored)
}

func TestATrackThatTheOriginCannotCheckIsKeptWhole(t *testing.T) {
	r, _ := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(2, 2, nil, nil, nil), duty.NewLosses(nil, []chunk.TrackID{2}).List()))
	require.Len(t, r.stored, 2)
	require.Equal(t, chunk.TrackID(2), r.storedIDs()[0].Track)
	require.Empty(t, r.reportedIDs())
}

func TestAChunkThatIsStoredAfterAnInventoryWaitsForTheNext(t *testing.T) {
	r, _ := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	lost := slices.Collect(lanes(1).Chunks())[:1]
	r.take(telling(order(2, 2, lanes(1), nil, nil), listOf(lost...)))
	r.fill()
	r.take(paging(order(3, 3, nil, nil, nil), listOf(lost...), 1, 1))
	require.Len(t, r.stored, 4)
	require.Zero(t, r.Report(0).Inventory.Compared, "it asks for the list again")
	r.take(telling(order(3, 3, nil, nil, nil), listOf(lost...)))
	require.Equal(t, lost, r.storedIDs())
}

func TestManyLostCopiesAreReportedInParts(t *testing.T) {
	r := newRig(t, 1e6)
	r.HashOf = hashOf
	for track := range chunk.TrackID(duty.MostKept + 1) {
		r.stored[chunk.ID{Track: track + 10}] = true
	}
	r.restart()
	r.take(telling(order(1, 1, nil, nil, nil), listOf(r.storedIDs()...)))
	first := r.reportedIDs()
	require.Len(t, first, duty.MostKept)
	rest := slices.DeleteFunc(r.storedIDs(), func(id chunk.ID) bool { return slices.Contains(first, id) })
	r.take(telling(order(1, 1, nil, nil, nil), listOf(rest...)))
	require.Equal(t, rest, r.reportedIDs())
	require.Equal(t, rest, r.storedIDs())
}

// aa21c153 saved the file after the order order(2, 2, lanes(1), nil, nil), which named a lost chunk and its print.
func TestAnUpgradeKeepsWhatTheLastReleaseKept(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	var err error
	r.state, err = os.ReadFile("testdata/state-3-with-losses")
	require.NoError(t, err)
	r.restart()
	r.work()
	require.Len(t, r.stored, 4)
	require.Equal(t, lanes(1).Digest(), r.Report(0).Active)
	r.take(telling(order(2, 2, lanes(1), nil, nil), listOf(lost...)))
	require.Equal(t, lost, r.storedIDs())
}

// Pages are lost and repeated, and come in the middle of a Work. Eras begin, lists change, and the disk fills up and restarts.
func TestNoOrderOfEventsDeletesALostChunk(t *testing.T) {
	all := slices.Collect(lanes(0, 1, 2, 3).Chunks())
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, _ := filledWithALostChunk(t, order(1, 1, lanes(0, 1, 2, 3), nil, nil))
		era, seq, share := uint32(duty.FirstEra), uint64(1), lanes(0, 1, 2, 3)
		var lost []chunk.ID
		tell := func(from int) {
			list := listOf(lost...)
			from = min(from, len(list.Marks))
			give(t, r.Holder, paging(inEra(era, order(seq, seq, share, nil, nil)), list, from, min(from+2, len(list.Marks))), table)
		}
		change := func() {
			era, lost = era+random.Uint32N(2), slices.DeleteFunc(slices.Clone(all), func(chunk.ID) bool { return random.IntN(3) > 0 })
			tell(random.IntN(2))
		}
		for range 100 {
			switch random.IntN(12) {
			case 0:
				change()
			case 1:
				r.restart()
			case 2:
				seq, share = seq+1, lanes(random.Int32N(4))
			case 3:
				r.fill()
			case 4:
				tell(random.IntN(4))
			case 5, 6, 7:
				tell(r.Report(0).Inventory.Compared)
			default:
				work, isDue := r.Work()
				for _, id := range work.Delete {
					require.NotContains(t, lost, id, "seed %d", seed)
					delete(r.stored, id)
				}
				if random.IntN(8) == 0 {
					change()
				}
				switch {
				case work.Save != nil && random.IntN(3) == 0:
					r.Done(errors.New("full"))
				case work.Save != nil:
					r.state = work.Save
					r.Done(nil)
				case isDue:
					r.Done(nil)
				}
			}
		}
		for range 2 * len(all) {
			tell(r.Report(0).Inventory.Compared)
			r.work()
		}
		for id := range r.stored {
			require.True(t, share.Has(id) || slices.Contains(lost, id), "seed %d: all else is deleted in the end", seed)
		}
	}
}
