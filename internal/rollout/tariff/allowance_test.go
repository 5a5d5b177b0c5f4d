package tariff_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout/tariff"
)

const day, countEvery = 86400, 300

func monthAt(now int64) tariff.Month {
	from := now - now%(30*day)
	return tariff.Month{From: from, To: from + 30*day}
}

// commuters want nothing at night, most in the evening, and half as much at weekends.
func commuters(now int64) float64 {
	rate := []float64{0, 0, 3, 1, 1, 2, 5, 1}[now%day/(3*3600)] * 1e6
	if now/day%7 >= 5 {
		return rate / 2
	}
	return rate
}

// live spends a month on a ladder of four halves, beside a twentieth that no ration lowers. It gives each evening's ration.
func live(a *tariff.Allowance, month tariff.Month, wanted func(int64) float64) (evenings []float64) {
	for now := month.From; now < month.To; now += countEvery {
		share := 0.05 + 0.95*math.Exp2(-min(a.Halvings, 3))
		a.Count(float64(now), month, int64(wanted(now)*share*countEvery))
		if now%day == 20*3600 {
			evenings = append(evenings, a.Halvings)
		}
	}
	return evenings
}

func unrationed(month tariff.Month, wanted func(int64) float64) int64 {
	var a tariff.Allowance
	live(&a, month, wanted)
	return a.Spent[month.From]
}

func TestAMonthEndsAtItsAllowance(t *testing.T) {
	from := func(days int64, factor float64) func(int64) float64 {
		return func(now int64) float64 {
			if now < days*day {
				return commuters(now)
			}
			return factor * commuters(now)
		}
	}
	for name, wanted := range map[string]func(int64) float64{"steady": commuters, "doubles": from(20, 2), "falls": from(15, 0.7)} {
		for _, parts := range []int64{2, 3} {
			a := tariff.Allowance{Bytes: unrationed(monthAt(0), wanted) / parts}
			live(&a, monthAt(0), wanted)
			t.Logf("%s, 1/%d: spent %.3f", name, parts, float64(a.Spent[0])/float64(a.Bytes))
			require.InEpsilon(t, a.Bytes, a.Spent[0], 0.03, name)
		}
	}
}

func TestEveryEveningOfAMonthGetsMuchTheSamePicture(t *testing.T) {
	a := tariff.Allowance{Bytes: unrationed(monthAt(0), commuters) / 2}
	for _, month := range []tariff.Month{monthAt(0), monthAt(30 * day)} {
		for _, halvings := range live(&a, month, commuters) {
			require.InDelta(t, 1.1, halvings, 0.6)
		}
	}
}

func TestAnAmpleAllowanceLowersNothing(t *testing.T) {
	a := tariff.Allowance{Bytes: 2 * unrationed(monthAt(0), commuters)}
	require.Equal(t, make([]float64, 30), live(&a, monthAt(0), commuters))
}

func TestASpentMonthStaysSpentThoughTheClockLeaps(t *testing.T) {
	a := tariff.Allowance{Bytes: 1000}
	a.Count(day, monthAt(day), 1000)
	require.Equal(t, tariff.MostHalvings, a.Halvings)
	a.Count(400*day, monthAt(400*day), 0)
	require.Zero(t, a.Halvings)
	a.Count(2*day, monthAt(2*day), 0)
	require.Equal(t, tariff.MostHalvings, a.Halvings)
}

func TestARationThatSavesNothingIsAtItsTightestInTwoDays(t *testing.T) {
	month := monthAt(0)
	a := tariff.Allowance{Bytes: unrationed(month, commuters) / 2}
	for now := month.From; now < 2*day; now += countEvery {
		a.Count(float64(now), month, int64(commuters(now)*countEvery))
	}
	require.Equal(t, tariff.MostHalvings, a.Halvings)
}
