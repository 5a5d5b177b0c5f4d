package sim

import (
	"math"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// A modem is a vehicle's cellular link. The seats' gets have equal parts of it, as connections do.
type modem struct {
	gets     int
	rate     float64
	movedTo  float64
	district int32
	// contact is the last one entered, whose cellular signal holds until steadyUntil.
	contact     int
	steadyUntil float64
	// takenUntil is when the look-ups that go ahead of the gets end.
	takenUntil float64
}

// takeModem gives a look-up the whole link for a time. A lone seat's own get seldom meets one, and is not held up.
func (v *vehicle) takeModem(now, from, to float64) {
	if len(v.seats) == 1 || to <= from {
		return
	}
	v.modem.takenUntil = to
	for i := range v.seats {
		v.seats[i].cellular.delay(now, to-from)
	}
}

func (v *seat) startCellular(k *worker, now float64, g fetch.Get) {
	v.followRation(k, now)
	index := g.Request.Chunk.Index
	if v.cellularGet == 0 {
		v.modem.gets++
	}
	v.cellularGet, v.modem.movedTo = g.ID, now
	v.cellular = transfer{
		row:  v.row(k, score.Cellular, g),
		size: float64(v.ladder[g.Rung].Size(index) - g.Request.From), ready: max(now+k.city.CellularRTTMs/1000, v.modem.takenUntil),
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
	v.modem.steadyUntil = math.Inf(1)
	if len(contacts) == 0 {
		return k.city.FirstDistrict(), 1
	}
	for ; v.modem.contact+1 < len(contacts); v.modem.contact++ {
		next := float64(contacts[v.modem.contact+1].Enter)
		if next > now {
			v.modem.steadyUntil = next
			break
		}
	}
	c := contacts[v.modem.contact]
	return k.city.APs[c.AP].District, c.Cellular()
}

func (v *vehicle) setCellularRate(k *worker, now float64) {
	m := &v.modem
	before := m.contact
	district, share := v.cellularAround(k, now)
	m.district = district
	m.rate = share * scenario.Payload * k.tablet.CellularRate * k.shared.districts[district].factor * k.shared.origin.factor
	for i := range v.seats {
		if v.seats[i].cellularGet == 0 {
			continue
		}
		t := &v.seats[i].cellular
		if m.contact != before { // A row stands for an even rate in one place, and each place has its own.
			t.log(k.rows)
			t.row.Start = max(t.row.End, now)
		}
		t.rate = m.rate / float64(m.gets)
	}
}

// awaitCellular follows a change of the modem's rate.
func (v *vehicle) awaitCellular(now float64) {
	for i := range v.seats {
		v.seats[i].awaitGet(now)
	}
}

// awaitGet wakes the seat when its cellular get ends, or the signal changes.
func (v *seat) awaitGet(now float64) {
	if v.cellularGet != 0 {
		v.wakeBy(min(v.cellular.endsAt(now), v.modem.steadyUntil))
	}
}

// moveCellular runs the cellular link up to the given time.
func (v *vehicle) moveCellular(k *worker, to float64) {
	m := &v.modem
	from := m.movedTo
	m.movedTo = to
	if m.gets == 0 {
		return
	}
	for i := range v.seats {
		if v.seats[i].cellularGet == 0 {
			continue
		}
		if moved := v.seats[i].cellular.move(from, to, k.rows); moved > 0 {
			k.used.districts[m.district].count(moved/k.shared.districts[m.district].factor, moved)
			k.used.origin.count(moved/k.shared.origin.factor, moved)
		}
	}
	for i := range v.seats {
		if v.seats[i].cellular.done() {
			v.seats[i].endCellular(k, to)
		}
	}
	if m.gets > 0 && to >= m.steadyUntil {
		v.setCellularRate(k, to)
	}
}

func (v *seat) endCellular(k *worker, now float64) {
	id := v.cellularGet
	if id == 0 {
		return
	}
	v.cellularGet = 0
	v.cellular.log(k.rows)
	v.modem.gets--
	if v.modem.gets > 0 {
		v.setCellularRate(k, now)
		v.awaitCellular(now)
	}
	v.received(k, now, id, &v.cellular)
}
