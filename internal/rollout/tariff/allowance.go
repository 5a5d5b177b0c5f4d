package tariff

import "math"

const (
	// MostHalvings brings any ladder down to its lowest rung, as from 6 Mbps to 200 kbps.
	MostHalvings = 5.0
	// aim leaves a little of the allowance for the reports that are under way when it runs out.
	aim = 0.99
	// Demand is the mean over about memoryShare of a month. Less would follow the week's swing, and give its
	// busiest days the smallest picture. More is slow to follow a change that lasts.
	memoryShare = 0.2
	// The month is paced as if it were slackShare longer, which is a day. Otherwise the last evening would pay
	// for all of an error.
	slackShare = 1.0 / 30
)

// A Month is the time that an allowance is for, in seconds.
type Month struct{ From, To int64 }

func (m Month) length() float64 { return float64(m.To - m.From) }
func (m Month) slack() float64  { return slackShare * m.length() }

// An Allowance paces the fleet's cellular through each month, by a ration: how many times tablets halve the largest
// picture that they may fetch over cellular. It is stored as it is. See journal/allowance.md.
type Allowance struct {
	// Bytes may be spent in a month. With 0 they are only counted.
	Bytes int64 `cbor:"1,keyasint"`
	// Spent has each month's bytes, by its start, so a clock that leaps and returns gives nothing back.
	Spent map[int64]int64 `cbor:"2,keyasint"`
	// Halvings is the ration, as of the time At.
	Halvings float64 `cbor:"3,keyasint"`
	At       float64 `cbor:"4,keyasint"`
	// Wanted is the bytes that would have been spent with no ration in Seconds. Both fade.
	Wanted  float64 `cbor:"5,keyasint"`
	Seconds float64 `cbor:"6,keyasint"`
	// Overrun is the bytes by which spending has lately outrun what the rations were meant to give.
	Overrun float64 `cbor:"7,keyasint"`
}

// Count adds the bytes that tablets have reported since the last call, and sets the ration at which the rest of
// the month would spend what is left.
func (a *Allowance) Count(now float64, month Month, bytes int64) {
	if a.Spent == nil {
		a.Spent, a.At = map[int64]int64{}, now
	}
	if !a.IsSpent(month) { // The lowest rung says nothing of what is wanted.
		a.learn(max(now-a.At, 0), float64(max(bytes, 0)), month) // Below zero, a repeat is taken out.
	}
	a.At = now
	a.Spent[month.From] += bytes
	a.Halvings = a.ration(now, month)
}

// Correct replaces the bytes of some month, and sets the present one's ration anew. If the count was too high, so
// was the demand that has been learned from it, and that is forgotten.
func (a *Allowance) Correct(now float64, present, month Month, bytes int64) {
	a.Count(now, present, 0)
	if bytes < a.Spent[month.From] {
		a.Wanted, a.Seconds, a.Overrun = 0, 0, 0
	}
	a.Spent[month.From] = bytes
	a.Halvings = a.ration(now, present)
}

// IsSpent reports a month that has nothing left.
func (a *Allowance) IsSpent(month Month) bool { return a.Bytes > 0 && a.Spent[month.From] >= a.Bytes }

func (a *Allowance) learn(seconds, bytes float64, month Month) {
	memory := memoryShare * month.length()
	kept := math.Exp(-seconds / memory)
	a.Wanted = kept*a.Wanted + bytes*math.Exp2(a.Halvings)
	a.Seconds = kept*a.Seconds + (1-kept)*memory
	a.Overrun = max(kept*a.Overrun+bytes-a.affordable(a.At, month)*seconds, 0)
	if a.Halvings == 0 {
		a.Overrun = 0
	}
}

// pace gives the bytes a second that would last a whole month.
func (a *Allowance) pace(month Month) float64 { return aim * float64(a.Bytes) / month.length() }

// affordable gives those that would last the rest of it.
func (a *Allowance) affordable(now float64, month Month) float64 {
	left := a.pace(month)*(month.length()+month.slack()) - float64(a.Spent[month.From])
	return left / (max(float64(month.To)-now, 0) + month.slack())
}

func (a *Allowance) ration(now float64, month Month) float64 {
	if a.Bytes == 0 {
		return 0
	}
	if a.IsSpent(month) {
		return MostHalvings
	}
	// Less than a day may be all evening or all night, so the rest of one is taken to keep the pace.
	unseen := max(month.slack()-a.Seconds, 0)
	demand := (a.Wanted + a.pace(month)*unseen) / (a.Seconds + unseen)
	affordable := a.affordable(now, month)
	// Where links are slow, pictures are small already, and a halving saves much less than half. So each
	// day's worth of overrun adds one, beyond the day that a week's swing can explain.
	daysOver := a.Overrun / (affordable * month.slack())
	halvings := math.Log2(demand/affordable) + max(daysOver-1, 0)
	return min(max(halvings, 0), MostHalvings)
}
