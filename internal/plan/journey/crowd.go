package journey

import (
	"math"

	"velmora.example/roadside.git/internal/scenario"
)

// slotS is the time over which a crowd is counted.
const slotS = 300

// Crowd sums up how many tablets were in range of an access point together. It keeps no times.
type Crowd struct {
	_ struct{} `cbor:",toarray"`
	// Seconds sums their time in range. Shared counts each second once for every tablet then there.
	Seconds, Shared float64
}

// Size gives the crowd that a tablet finds there on average, so the busy hours count most.
func (c Crowd) Size() float64 {
	if c.Seconds <= 0 {
		return 0
	}
	return c.Shared / c.Seconds
}

// After adds an older count, at the given weight.
func (c Crowd) After(older Crowd, weight float64) Crowd {
	return Crowd{Seconds: c.Seconds + weight*older.Seconds, Shared: c.Shared + weight*older.Shared}
}

// Census counts contacts into crowds. It has, for each access point, the seconds in range in each slot.
type Census []map[int64]int64

// Count adds a contact, unless its access point is beyond the census.
func (c Census) Count(ap int32, enter, leave float64) {
	if ap < 0 || int(ap) >= len(c) || !(leave > enter) {
		return
	}
	if c[ap] == nil {
		c[ap] = map[int64]int64{}
	}
	// Whole seconds make the sums the same in any order.
	c[ap][int64(enter/slotS)] += int64(math.Round(min(leave-enter, slotS)))
}

// Crowds gives each access point's crowd.
func (c Census) Crowds() []Crowd {
	crowds := make([]Crowd, len(c))
	for ap, slots := range c {
		var seconds, squares int64
		for _, s := range slots {
			seconds, squares = seconds+s, squares+s*s
		}
		crowds[ap] = Crowd{Seconds: float64(seconds), Shared: float64(squares) / slotS}
	}
	return crowds
}

// CrowdsOf counts the crowds in a city's history.
func CrowdsOf(city *scenario.City) []Crowd {
	census := make(Census, len(city.APs))
	for _, v := range city.History.Vehicles {
		for _, c := range v.Contacts {
			census.Count(c.AP, float64(c.Enter), float64(c.Leave))
		}
	}
	return census.Crowds()
}
