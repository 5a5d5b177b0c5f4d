package sim

import (
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/score"
)

func (v *vehicle) startCellular(k *worker, now float64, g fetch.Get) {
	index := g.Request.Chunk.Index
	v.cellularGet, v.cellularAt = g.ID, now
	v.cellular = transfer{
		row:  score.Row{Kind: score.Cellular, View: v.view, Title: k.live.Views[v.view].Title, Chunk: index},
		size: float64(v.track.Size(index) - g.Request.From), ready: now + k.city.CellularRTTMs/1000,
	}
	v.setCellularRate(k)
}

// district gives that of the last access point entered before this step, or else of the first.
func (v *vehicle) district(k *worker) int32 {
	contacts := k.live.Vehicles[v.index].Contacts
	if len(contacts) == 0 {
		return k.city.APs[0].District
	}
	last := min(int(k.roster.seats[v.index].contact), len(contacts)-1)
	for last > 0 && float64(contacts[last].Enter) > k.now {
		last--
	}
	return k.city.APs[contacts[last].AP].District
}

func (v *vehicle) setCellularRate(k *worker) {
	// A row stands for an even rate in one district, and each district has its own.
	if district := v.district(k); district != v.cellularDistrict {
		v.cellular.log(k.rows)
		v.cellular.row.Start, v.cellularDistrict = v.cellular.row.End, district
	}
	v.cellular.rate = k.tablet.CellularRate * k.shared.districts[v.cellularDistrict].factor * k.shared.origin.factor
}

// moveCellular runs the cellular link up to the given time.
func (v *vehicle) moveCellular(k *worker, to float64) {
	if v.cellularGet == 0 || v.cellular.rate <= 0 {
		v.cellularAt = to
		return
	}
	moved := v.cellular.move(v.cellularAt, to, k.rows)
	k.used.districts[v.cellularDistrict].count(moved/k.shared.districts[v.cellularDistrict].factor, moved)
	k.used.origin.count(moved/k.shared.origin.factor, moved)
	if v.cellularAt = to; v.cellular.done() {
		v.endCellular(k, to)
	}
}

func (v *vehicle) endCellular(k *worker, now float64) {
	if id := v.cellularGet; id != 0 {
		v.cellularGet = 0
		v.cellular.log(k.rows)
		v.received(k, now, id, &v.cellular)
	}
}
