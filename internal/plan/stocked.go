package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/scenario"
)

// stockTrust leaves a stocked chunk a few copies, for a tablet that is new or was wiped. Less gives up some of the gain.
const stockTrust = 0.97

// Stocked says which share of the views find a chunk on their own tablet, by the largest track of its ladder.
type Stocked map[chunk.TrackID][]stockedRun

type stockedRun struct {
	end   int32
	share float64
}

// Stocked goes by what the measured views' tablets had of the list. So it counts on no tablet that is small, empty
// or of an earlier release, and on no track that is too new to have been stocked.
func (in *Input) Stocked() Stocked {
	if in.Stock == nil {
		return nil
	}
	var depths []float32
	for _, v := range in.Views {
		if v.Stock > 0 {
			depths = append(depths, v.Stock)
		}
	}
	if len(depths) == 0 {
		return nil
	}
	slices.Sort(depths)
	s := Stocked{}
	for i := range in.Tracks {
		t := &in.Tracks[i]
		if t.New {
			continue
		}
		ladder := cmp.Or(t.Full, t.ID)
		for end, depth := range in.Stock.Depths(t.ID) {
			smaller, _ := slices.BinarySearch(depths, float32(depth))
			having := float64(len(depths)-smaller) / float64(len(in.Views))
			s[ladder] = append(s[ladder], stockedRun{end, stockTrust * having})
		}
	}
	return s
}

// Lacking gives the share of the plays of a track's chunks, from one index to a higher one, that the roadside must supply.
func (s Stocked) Lacking(t *Track, from, to int32) float64 {
	lacking, at := 1.0, from
	for _, r := range s[cmp.Or(t.Full, t.ID)] {
		end := min(max(r.end, at), to)
		lacking -= r.share * float64(end-at) / float64(to-from)
		at = end
	}
	return lacking
}

// StockRoom gives the bytes that a scenario's vehicle has for a stock. isShared says that it has several seats.
func StockRoom(p *scenario.Physics, vehicle int, isShared bool) int64 {
	return stock.Room(p.TabletBytes(vehicle), p.ChunkBytes, isShared)
}

// HasStock reports whether any of a scenario's tablets may have room for a stock.
func HasStock(p *scenario.Physics) bool {
	return stock.Room(int64(p.TabletGB*1e9), p.ChunkBytes, false) > 0
}

// StockFully gives an input from FromCity a list, of which its tablets have all that fits. last is as for StockList.
func (in *Input) StockFully(city *scenario.City, last *stock.List) error {
	p, isShared := &city.Physics, city.History.HasSeats()
	if !HasStock(p) {
		return nil
	}
	depths := make([]int64, len(in.Views))
	for i := range depths {
		depths[i] = StockRoom(p, i, isShared)
	}
	list, err := in.StockList(last)
	in.SetStock(list, depths)
	return err
}

// SetStock gives an input from FromCity a list, and has its views played on tablets of these depths in turn.
func (in *Input) SetStock(list *stock.List, depths []int64) {
	in.Stock = list
	for i := 0; i < len(in.Views) && len(depths) > 0; i++ {
		in.Views[i].Stock = float32(depths[i%len(depths)])
	}
}
