package fleet

import (
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// cellularOf gives what the sites have reported of cellular, and the prices that a bulletin tells their tablets.
func cellularOf(budget float64, sites []tariff.Site, told flow.Bulletin) fleetapi.Cellular {
	c := fleetapi.Cellular{Budget: budget, Price: flow.UsualCellularPrice, Surcharges: map[string]float64{}}
	var watched float64
	for _, site := range sites {
		c.BytesPerSecond += float64(site.Load.Spent)
		watched += float64(site.Load.Watched)
		prices := told.Entry(site.AP).Load()
		c.Price = rounded(prices.CellularPrice)
		if prices.Surcharge > 0 {
			c.Surcharges[site.District] = rounded(prices.Surcharge)
		}
	}
	// What access points remember only fades. Once it is below one sound track, nobody is watching.
	const leastWatched = 4000
	if watched >= leastWatched {
		c.Load = c.BytesPerSecond / watched
	}
	return c
}

func (g gauges) cellular(c *fleetapi.Cellular) {
	g.set("cellular_budget", "Cellular bytes that the fleet may spend for each byte watched.", c.Budget)
	g.set("cellular_load", "What it has spent on chunks for each byte watched, over about a minute.", c.Load)
	g.set("cellular_price", "The price that keeps the budget. Tablets buy less picture as it rises.", c.Price)
	g.set("cellular_allowance_bytes", "What the fleet may spend in a month, or 0 for no limit.", float64(c.Month.AllowanceBytes))
	g.set("cellular_month_bytes", "What tablets have reported in this month, by UTC.", float64(c.Month.SpentBytes))
	g.set("cellular_ration", "How many times the allowance halves the largest picture that cellular brings.", c.Month.Ration)
	for district, surcharge := range c.Surcharges {
		g.labelled("cellular_surcharge", "What is added to the price in a district whose cellular is full.", surcharge, map[string]string{"district": district})
	}
}
