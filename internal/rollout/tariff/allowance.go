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
}

// Count adds the bytes that tablets have reported since the last call, and sets the ration at which the rest of
// the month would spend what is left.
func (a *Allowance) Count(now float64, month Month, bytes int64) {
	if a.Spent == nil {
		a.Spent, a.At = map[int64]int64{}, now
	}
	length := float64(month.To - month.From)
	if !a.IsSpent(month) { // The lowest rung says nothing of what is wanted.
		a.learn(max(now-a.At, 0), float64(bytes), memoryShare*length)
	}
	a.At = now
	a.Spent[month.From] += bytes
	a.Halvings = a.ration(now, month)
}

// IsSpent reports a month that has nothing left.
func (a *Allowance) IsSpent(month Month) bool { return a.Bytes > 0 && a.Spent[month.From] >= a.Bytes }

func (a *Allowance) learn(seconds, bytes, memory float64) {
	kept := math.Exp(-seconds / memory)
	a.Wanted = kept*a.Wanted + bytes*math.Exp2(a.Halvings)
	a.Seconds = kept*a.Seconds + (1-kept)*memory
}

func (a *Allowance) ration(now float64, month Month) float64 {
	if a.Bytes == 0 {
		return 0
	}
	if a.IsSpent(month) {
		return MostHalvings
	}
	length := float64(month.To - month.From)
	slack, pace := slackShare*length, aim*float64(a.Bytes)/length
	// Less than a day may be all evening or all night, so the rest of one is taken to keep the pace.
	unseen := max(slack-a.Seconds, 0)
	demand := (a.Wanted + pace*unseen) / (a.Seconds + unseen)
	wanted := demand * (float64(month.To) - now + slack)
	left := pace*(length+slack) - float64(a.Spent[month.From])
	return min(max(math.Log2(wanted/left), 0), MostHalvings)
}
