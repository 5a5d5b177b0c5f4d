package sim

import (
	"math"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

func (v *vehicle) startCellular(k *worker, now float64, g fetch.Get) {
	v.followRation(k, now)
	index := g.Request.Chunk.Index
	v.cellularGet, v.cellularAt = g.ID, now
	v.cellular = transfer{
		row:  v.row(k, score.Cellular, g),
		size: float64(v.ladder[g.Rung].Size(index) - g.Request.From), ready: now + k.city.CellularRTTMs/1000,
	}
	v.setCellularRate(k, now)
	if k.shared.origin.factor > 0 {
		k.used.rates.Add(g.News)
		v.trip.SetPace(now, k.shared.pacer.Horizon(g.News.Group), v.luck())
	}
}

// cellularAround gives the district and the signal of the last access point entered, or else of the
// first. It notes when that next changes.
func (v *vehicle) cellularAround(k *worker, now float64) (district int32, share float64) {
	contacts := k.live.Vehicles[v.index].Contacts
	v.cellularUntil = math.Inf(1)
	if len(contacts) == 0 {
		return k.city.FirstDistrict(), 1
	}
	for ; v.cellularContact+1 < len(contacts); v.cellularContact++ {
		next := float64(contacts[v.cellularContact+1].Enter)
		if next > now {
			v.cellularUntil = next
			break
		}
	}
	c := contacts[v.cellularContact]
	return k.city.APs[c.AP].District, c.Cellular()
}

func (v *vehicle) setCellularRate(k *worker, now float64) {
	// A row stands for an even rate in one place, and each place has its own.
	before := v.cellularContact
	district, share := v.cellularAround(k, now)
	if v.cellularContact != before && v.cellularGet != 0 {
		v.cellular.log(k.rows)
		v.cellular.row.Start = max(v.cellular.row.End, now)
	}
	v.cellularDistrict = district
	v.cellular.rate = share * scenario.Payload * k.tablet.CellularRate * k.shared.districts[district].factor * k.shared.origin.factor
}

// moveCellular runs the cellular link up to the given time.
func (v *vehicle) moveCellular(k *worker, to float64) {
	from := v.cellularAt
	v.cellularAt = to
	if v.cellularGet == 0 {
		return
	}
	moved := v.cellular.move(from, to, k.rows)
	if moved > 0 {
		k.used.districts[v.cellularDistrict].count(moved/k.shared.districts[v.cellularDistrict].factor, moved)
		k.used.origin.count(moved/k.shared.origin.factor, moved)
	}
	if v.cellular.done() {
		v.endCellular(k, to)
	} else if to >= v.cellularUntil {
		v.setCellularRate(k, to)
	}
}

func (v *vehicle) endCellular(k *worker, now float64) {
	if id := v.cellularGet; id != 0 {
		v.cellularGet = 0
		v.cellular.log(k.rows)
		v.received(k, now, id, &v.cellular)
	}
}
