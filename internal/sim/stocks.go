package sim

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

// Stocks is what a city's tablets hold between two runs. In the zero value all are empty.
type Stocks struct {
	list *stock.List
	// shelves is by the vehicle's name.
	shelves map[string]*stock.Shelf
}

// stockTablets gives the origin's first list and each vehicle's shelf, which is nil if it has no room. It tells the planner
// of both. Without earlier stocks the shelves are full, as after days of an unchanged catalogue.
func stockTablets(city *scenario.City, live *scenario.Live, in *plan.Input, earlier *Stocks) (*Stocks, error) {
	if !plan.HasStock(&city.Physics) {
		return new(Stocks), nil
	}
	err := in.StockFully(city, earlier.lastList())
	if err != nil {
		return nil, err
	}
	s := &Stocks{list: in.Stock, shelves: map[string]*stock.Shelf{}}
	vehicles, seats := live.Vehicles, live.Seats()
	full, depths := map[int64]*stock.Shelf{}, make([]int64, len(vehicles))
	for i, v := range vehicles {
		room := plan.StockRoom(&city.Physics, i, seats[i] > 1)
		switch {
		case room == 0:
		case earlier == nil:
			if full[room] == nil {
				full[room] = stock.FullShelf(s.list, room)
			}
			s.shelves[v.Name] = full[room].Clone()
		default:
			s.shelves[v.Name] = earlier.restore(v.Name, s.list, room)
			depths[i] = s.shelves[v.Name].Depth()
		}
	}
	if earlier != nil {
		in.SetStock(s.list, depths)
	}
	return s, nil
}

func (s *Stocks) lastList() *stock.List {
	if s == nil {
		return nil
	}
	return s.list
}

func (s *Stocks) restore(vehicle string, list *stock.List, room int64) *stock.Shelf {
	shelf := stock.NewShelf(list, room, nil)
	if s.shelves[vehicle] != nil {
		for id := range s.shelves[vehicle].All() {
			shelf.Add(id, func(chunk.ID) {})
		}
	}
	return shelf
}

type encodedStocks struct {
	List []byte `cbor:"1,keyasint"`
	// Ranks has what each vehicle holds of the list.
	Ranks map[string]chunk.Set `cbor:"2,keyasint"`
}

// Encode gives the stocks as DecodeStocks takes them.
func (s *Stocks) Encode() ([]byte, error) {
	var e encodedStocks
	if s.list == nil {
		return cbor.Marshal(e)
	}
	list, err := s.list.Encode()
	if err != nil {
		return nil, err
	}
	e.List, e.Ranks = list, map[string]chunk.Set{}
	for name, shelf := range s.shelves {
		if shelf.List() != s.list {
			shelf.Follow(s.list, func(chunk.ID) {})
		}
		e.Ranks[name] = shelf.Ranks()
	}
	return cbor.Marshal(e)
}

// DecodeStocks undoes Encode.
func DecodeStocks(encoded []byte) (*Stocks, error) {
	var e encodedStocks
	s := &Stocks{shelves: map[string]*stock.Shelf{}}
	mode, err := cbor.DecOptions{MaxMapPairs: 1 << 24}.DecMode()
	if err == nil {
		err = mode.Unmarshal(encoded, &e)
	}
	if err == nil && len(e.Ranks) > 0 {
		s.list, err = stock.DecodeList(e.List)
	}
	if err != nil {
		return nil, fmt.Errorf("not the stocks of a run: %w", err)
	}
	for name, ranks := range e.Ranks {
		s.shelves[name] = stock.ShelfOf(s.list, ranks)
	}
	return s, nil
}

// StockFigures describes the tablets' own stocks. The means are over the tablets that have room for one, and a view.
type StockFigures struct {
	// HeldShare is the part of the room that holds what is wanted, at the end.
	HeldShare float64 `json:"held_share"`
	// WrittenBytes is what a tablet wrote to its stock in the run, and MostWrittenBytes the most that any did.
	WrittenBytes     int64 `json:"written_bytes"`
	MostWrittenBytes int64 `json:"most_written_bytes"`
}

// closeStocks logs what the audited vehicles carry, and gives the stocks. The figures are nil if there are none.
func (w *world) closeStocks() (*Stocks, *StockFigures) {
	s, f := &Stocks{list: w.stockList.List, shelves: map[string]*stock.Shelf{}}, new(StockFigures)
	for i := range w.vehicles {
		c := w.vehicles[i].carrier
		if c == nil {
			continue
		}
		c.logCarried(w.workers[0], w.now)
		s.shelves[w.live.Vehicles[i].Name] = c.shelf
		f.HeldShare += c.shelf.Fullness()
		f.WrittenBytes += c.written
		f.MostWrittenBytes = max(f.MostWrittenBytes, c.written)
	}
	if len(s.shelves) == 0 {
		return s, nil
	}
	f.HeldShare /= float64(len(s.shelves))
	f.WrittenBytes /= int64(len(s.shelves))
	return s, f
}
