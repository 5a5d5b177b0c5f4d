package sim

import (
	"math"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/sim/account"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// stockGet marks a send that is for no view.
	stockGet fetch.GetID = math.MaxUint32
	// refusalBytes is the airtime of a refused request, and clearanceBytes the origin's word that a track is open.
	refusalBytes, clearanceBytes = 500, 150
)

// A stockList is the origin's, with its size as it travels.
type stockList struct {
	*stock.List
	bytes int
}

// A stockist is a control plane whose list follows the catalogue.
type stockist interface {
	StockList() *stock.List
}

// followStockList takes up the control plane's list.
func (w *world) followStockList() error {
	plane, follows := w.plane.(stockist)
	if !follows || plane.StockList() == w.stockList.List {
		return nil
	}
	encoded, err := plane.StockList().Encode()
	w.stockList = stockList{plane.StockList(), len(encoded)}
	return err
}

// A carrier is a vehicle's own stock.
type carrier struct {
	vehicle      *vehicle
	shelf, first *stock.Shelf
	filler       stock.Filler
	// contact is the one that the filler is for, and cleared the track that it last asked for there.
	contact int32
	cleared chunk.TrackID
	// It looks the list up at listAt, and asks for no chunk before askAt.
	listAt, askAt float64
	written       int64
	// since has when each chunk came that was not there at the start. It is nil unless the log must account for the stock.
	since map[chunk.ID]float64
}

// equip gives the vehicles their stocks. The log has no place for one without a view.
func (w *world) equip(stocks *Stocks, logged bool) {
	w.stockList.List = stocks.lastList()
	for i := 0; stocks != nil && i < len(w.vehicles); i++ {
		v, shelf := &w.vehicles[i], stocks.shelves[w.live.Vehicles[i].Name]
		if shelf == nil || v.lastView == score.None {
			continue
		}
		v.carrier = &carrier{vehicle: v, shelf: shelf.Clone(), first: shelf, listAt: stock.ListEvery * draw.Seed(0).Item(i).Share()}
		if logged && score.Audited(v.index) {
			v.carrier.since = map[chunk.ID]float64{}
		}
	}
}

// fill asks a station for what the shelf lacks, and gives the time at which to do so again.
func (c *carrier) fill(k *worker, s *station, now float64) (wake float64) {
	if c == nil || !c.vehicle.joined || !s.powered {
		return math.Inf(1)
	}
	if c.contact != c.vehicle.contact {
		c.contact, c.cleared = c.vehicle.contact, 0
		c.filler = stock.Filler{}
	}
	if now >= c.listAt && s.reachesOrigin() {
		c.lookUpList(k, s, now)
	}
	for now >= c.askAt {
		id, ok := c.filler.Next(now, c.shelf)
		if !ok {
			return c.filler.Wake(now)
		}
		verdict := c.ask(k, s, now, id)
		if verdict != bidding.Admitted {
			c.askAt = now + s.cfg.RadioRTT + s.tell(k, now, c.vehicle, refusalBytes)
			c.filler.Ended(c.askAt, id, verdict)
		}
	}
	return c.askAt
}

func (c *carrier) lookUpList(k *worker, s *station, now float64) {
	c.listAt = now + stock.ListEvery
	c.askAt = now + s.download(k, now, lookupBytes) + s.tell(k, now, c.vehicle, lookupBytes)
	list := k.stockList
	if c.shelf.List() == list.List {
		return
	}
	if s.stockList != list.List {
		s.stockList = list.List
		c.askAt += s.download(k, now, list.bytes)
	}
	c.askAt += s.tell(k, now, c.vehicle, list.bytes)
	c.shelf.Follow(list.List, func(id chunk.ID) { c.logDropped(k, now, id) })
}

func (c *carrier) ask(k *worker, s *station, now float64, id chunk.ID) bidding.Verdict {
	if !s.reachesOrigin() { // Only the origin can say that the title is open.
		return bidding.NoBackhaul
	}
	row := c.row(k, score.Stocked, id)
	track := *k.plane.Ladder(row.Title)[row.Rendition]
	track.ID = id.Track // It may be of an earlier version.
	placed := chunk.NewSet(track.Count)
	k.plane.Held(s.ap, &track, placed)
	r := stock.Request(id)
	r.Relay = s.canRelay(now, id)
	s.lastTicket++
	verdict := s.scheduler.Ask(now, s.lastTicket, bidding.Tablet(c.vehicle.index), r, row.Bytes, placed.Has(id.Index))
	if verdict != bidding.Admitted {
		return verdict
	}
	ready := now + s.cfg.RadioRTT
	if c.cleared != id.Track {
		c.cleared = id.Track
		ready += s.cfg.BackhaulRTT + s.download(k, now, clearanceBytes)
	}
	row.AP, s.stale = s.ap, true
	entry := k.book.Site(s.ap).Send(nil, account.Request{Chunk: id, Placed: placed.Has(id.Index)})
	s.sends = append(s.sends, send{ticket: s.lastTicket, vehicle: c.vehicle, get: stockGet, entry: entry, transfer: transfer{row: row, size: float64(row.Bytes), ready: ready}, stocks: id})
	return verdict
}

// ended takes in a send that is over. A part of a chunk is thrown away.
func (c *carrier) ended(k *worker, now float64, t *send, why bidding.Verdict) {
	c.vehicle.wake = min(c.vehicle.wake, now)
	if !t.done() {
		c.filler.Ended(now, t.stocks, why)
		return
	}
	c.filler.Ended(now, t.stocks, bidding.Admitted)
	if !c.shelf.Add(t.stocks, func(id chunk.ID) { c.logDropped(k, now, id) }) {
		return
	}
	c.written += int64(t.size)
	if c.since != nil {
		c.since[t.stocks] = now
	}
}

func (c *carrier) row(k *worker, kind score.Kind, id chunk.ID) score.Row {
	film, rung := k.plane.Title(id.Track)
	return score.Row{Kind: kind, View: c.vehicle.lastView, Title: film, Rendition: uint8(rung), Chunk: id.Index, Bytes: k.city.RungBytes(rung)}
}

func (c *carrier) logDropped(k *worker, now float64, id chunk.ID) {
	if c.since != nil {
		row := c.row(k, score.Carries, id)
		row.Start, row.End = c.since[id], now
		k.rows.Add(row)
	}
}

func (c *carrier) logCarried(k *worker, now float64) {
	if c.since != nil {
		for id := range c.shelf.All() {
			c.logDropped(k, now, id)
		}
	}
}

// supply gives a view what the stock has of its title, as far as it has the hashes. The log has only what is due.
func (c *carrier) supply(k *worker, now float64, v *seat) {
	view := &k.live.Views[v.view]
	from, hashed := max(v.supplied, v.needs), v.track.Count
	if v.outlined {
		hashed = title.OutlinedChunks
	}
	if hashed <= v.supplied {
		return
	}
	v.supplied = hashed
	v.wakeBy(now) // The player may now have its next chunk.
	for index := range c.shelf.Of(v.track.ID) {
		if index < from || index >= hashed {
			continue
		}
		v.fetch.Stocked(index)
		if index >= view.First+view.Chunks {
			continue
		}
		id := chunk.ID{Track: v.track.ID, Index: index}
		row := c.row(k, score.Carries, id)
		row.View, row.End = v.view, now
		if c.since == nil && c.first.Has(id) {
			k.rows.Add(row)
		}
		row.Kind, row.Start = score.Kept, now
		k.rows.Add(row)
		v.noteWhole(k, now, &row)
	}
}
