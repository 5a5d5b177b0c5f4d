package fetch

import "math"

// rationEvery is the seconds between a tablet's questions for the ration. More would save next to nothing, beside the
// chunks that it is fetching.
const rationEvery = 60

// ration keeps the fleet's monthly allowance, by barring cellular from the larger rungs. It never bars the lowest.
type ration struct {
	// halvings of the largest rung's size give the largest that is allowed.
	halvings float64
	// used says that cellular has been used since the last question, and due is when the next may be asked.
	used bool
	due  float64
}

// AsksRation reports that the caller is to ask the origin for the ration now, and pass it to SetRation. Only a
// tablet that fetches chunks over cellular needs it, so that link can bring it.
func (t *Trip) AsksRation(now float64) bool {
	r := &t.modem.ration
	if !r.used || now < r.due {
		return false
	}
	r.used, r.due = false, now+rationEvery
	return true
}

// SetRation takes the fleet's ration. The tablet's luck, a fixed draw from 0 to below 1, rounds it up or
// down, so the fleet's spending follows it smoothly while each view stays in one rung.
func (t *Trip) SetRation(halvings, luck float64) {
	t.modem.ration.halvings = halvings - luck
}

// rationed reports a rung that is too large for the ration, or for the district's pace.
func (c *cellular) rationed(now float64, rung int) bool {
	m := &c.Trip.modem
	isTooLarge := m.ration.halvings > 0 && c.rungs[rung].Size > math.Exp2(-m.ration.halvings)
	return rung < c.Ladder.Lowest() && (isTooLarge || m.pace.barsBetter(now))
}

// barred reports a rung that the link must not bring.
func (c *cellular) barred(now float64, rung int) bool {
	return c.rationed(now, rung) || c.crowdsOut(rung)
}
