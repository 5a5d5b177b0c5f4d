package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/scenario"
)

// chanceOf gives the gain in late share that another set of views could as well take away. It is half a
// point, and more with under a thousand views: journal/bugs/report-recommends-chance.md.
func chanceOf(views []scenario.View) float64 {
	const least, enoughViews = 0.005, 1000
	return least * math.Sqrt(max(enoughViews/float64(max(len(views), 1)), 1))
}

// rank puts the purchases in the order of Report.Purchases.
func rank(purchases []Purchase) {
	worth := func(p Purchase) float64 {
		switch {
		case p.ByChance:
			return -2
		case p.Price == 0:
			return -1
		case p.NetPrice <= 0:
			return math.Inf(1)
		}
		return p.Gain / p.NetPrice
	}
	slices.SortStableFunc(purchases, func(p, q Purchase) int {
		return cmp.Or(cmp.Compare(worth(q), worth(p)), cmp.Compare(q.Gain, p.Gain))
	})
}

// advise says no more than the ranked purchases show: no gain within chance counts, and it takes two prices to compare any.
func (r *Report) advise() string {
	gainful := slices.DeleteFunc(slices.Clone(r.Purchases), func(p Purchase) bool { return p.ByChance })
	var unpriced []string
	for _, p := range gainful {
		if p.Price == 0 {
			unpriced = append(unpriced, p.Name)
		}
	}
	effect := func(p Purchase) string {
		text := fmt.Sprintf("%s: the late share goes from %.2f%% to %.2f%%.", p.Name, 100*r.Result.LateShare, 100*p.LateShare)
		if p.Price > 0 && p.NetPrice <= 0 {
			text += " The cellular that it saves pays for it."
		}
		return text
	}
	lackPrices := english.OxfordWordSeries(unpriced, "or")
	switch {
	case len(gainful) == 0:
		return fmt.Sprintf("None of these lowers the late share by more than chance, which is %.1f points here.", 100*r.Chance)
	case len(gainful) == 1:
		return "The only gain beyond chance is from " + effect(gainful[0])
	case len(unpriced) == 0:
		return "The most gain for its price is from " + effect(gainful[0])
	case len(gainful)-len(unpriced) >= 2:
		return "The most gain for its price is from " + effect(gainful[0]) + " That is among those with a price: none was given for " + lackPrices + "."
	}
	most := slices.MaxFunc(gainful, func(p, q Purchase) int { return cmp.Compare(p.Gain, q.Gain) })
	return "The most gain is from " + effect(most) + " Prices can't be compared: none was given for " + lackPrices + "."
}
