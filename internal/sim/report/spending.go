package report

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/report/siting"
)

// Market says what is for sale. Prices are for a month, in any one currency, and 0 where none is known.
type Market struct {
	// Next is how many new sites, and how many backhauls, are chosen.
	Next int `json:"next"`
	// BackhaulMbps and TabletGB are what an upgrade has. 0 Mbps means twice the city's usual backhaul.
	BackhaulMbps float64 `json:"backhaul_mbps"`
	TabletGB     float64 `json:"tablet_gb"`
	// Tablets counts the fleet's. 0 means the scenario's, all of which are enlarged.
	Tablets int `json:"tablets"`
	// Hours of viewing like the scored window's make a month.
	Hours float64 `json:"hours"`

	SitePrice     float64 `json:"site_price"`
	BackhaulPrice float64 `json:"backhaul_price"`
	DiskPrice     float64 `json:"disk_price"`
	TabletPrice   float64 `json:"tablet_price"`
	GBPrice       float64 `json:"gb_price"`
}

// DefaultMarket has ten hours a day, and no prices.
func DefaultMarket() Market { return Market{Next: 100, TabletGB: 128, Hours: 300} }

// Check refuses figures that make no sense.
func (m Market) Check() error {
	const mostNext, mostHours, mostAmount = 12_000, 31 * 24, 1e9
	amounts := []float64{m.BackhaulMbps, m.TabletGB, float64(m.Tablets), m.SitePrice, m.BackhaulPrice, m.DiskPrice, m.TabletPrice, m.GBPrice}
	switch {
	case m.Next < 0 || m.Next > mostNext:
		return fmt.Errorf("the number of sites to choose is %d, and must be from 0 to %d", m.Next, mostNext)
	case !(m.Hours > 0 && m.Hours <= mostHours):
		return fmt.Errorf("a month has above 0 and up to %d hours, not %v", mostHours, m.Hours)
	case slices.ContainsFunc(amounts, func(amount float64) bool { return !(amount >= 0 && amount <= mostAmount) }):
		return errors.New("prices, sizes and counts must be from 0 to 1000000000")
	}
	return nil
}

// Bill is a month's cellular.
type Bill struct {
	GB    float64 `json:"gb"`
	Money float64 `json:"money"`
}

func (r *Report) billOf(result *sim.Result) Bill {
	p := &r.Physics
	dueAnHour := float64(result.ScoredChunks) * float64(p.ChunkBytes) * 3600 / (p.ScoreToS - p.ScoreFromS)
	gb := result.CellularLoad * dueAnHour * r.Market.Hours / 1e9
	return Bill{gb, gb * r.Market.GBPrice}
}

// A Purchase is one kind of equipment, and what it gains by itself.
type Purchase struct {
	Upgrade
	// Gain is what it takes off the late share, and Price is 0 if none was given.
	Gain  float64 `json:"gain"`
	Price float64 `json:"price"`
	// NetPrice is that less the cellular which it saves. It is 0 or less for one that pays for itself, and 0 without a Price.
	NetPrice float64 `json:"net_price"`
	// ByChance says that the gain is too small to be told from none.
	ByChance bool `json:"by_chance"`
	// Items are its sites, the best first.
	Items []Item `json:"items,omitempty"`
}

// An Item is a site, with its part of its purchase's gain once those before it are there.
type Item struct {
	Name string  `json:"name"`
	Lon  float64 `json:"lon"`
	Lat  float64 `json:"lat"`
	Gain float64 `json:"gain"`
}

// A buyer tries each purchase on a scenario, and adds it to the report.
type buyer struct {
	*Report
	city     *scenario.City
	live     *scenario.Live
	model    *siting.Model
	progress func(step string)
}

// try plans and simulates a changed scenario.
func (b buyer) try(ctx context.Context, name string, city scenario.City, live scenario.Live) (Upgrade, error) {
	b.progress("simulating " + name)
	result, err := simulate(ctx, &city, &live)
	if err != nil {
		return Upgrade{}, fmt.Errorf("with %s: %w", name, err)
	}
	return Upgrade{name, result.Shares, result.OriginLoad, b.billOf(result)}, nil
}

// add divides the simulated gain among the sites as the model does.
func (b buyer) add(u Upgrade, price float64, aps []scenario.AP, picks []siting.Pick) {
	p := Purchase{Upgrade: u, Gain: b.Result.LateShare - u.LateShare, Price: price}
	p.ByChance = p.Gain < b.Chance
	if price > 0 {
		p.NetPrice = price + u.Cellular.Money - b.Cellular.Money
	}
	var modelled float64
	for _, pick := range picks {
		modelled += pick.Gain
	}
	for i, ap := range aps {
		p.Items = append(p.Items, Item{ap.Name, ap.Lon, ap.Lat, p.Gain * picks[i].Gain / modelled})
	}
	b.Purchases = append(b.Purchases, p)
}

func (b buyer) tryAll(ctx context.Context) error {
	for _, try := range []func(context.Context) error{b.tryEverywhere, b.trySites, b.tryBackhauls, b.tryTablets} {
		if err := try(ctx); err != nil {
			return err
		}
	}
	rank(b.Purchases)
	b.Advice = b.advise()
	return nil
}

func (b buyer) tryEverywhere(ctx context.Context) error {
	for _, upgrade := range upgrades {
		city, live := upgrade.apply(*b.city, *b.live, b.Result.ByAP)
		u, err := b.try(ctx, upgrade.name, city, live)
		if err != nil {
			return err
		}
		b.Upgrades = append(b.Upgrades, u)
		if u.Name == twiceTheDisk {
			u.Name += " everywhere"
			b.add(u, b.Market.DiskPrice*float64(len(city.APs)), nil, nil)
		}
	}
	return nil
}

func (b buyer) trySites(ctx context.Context) error {
	b.progress("choosing sites")
	places, picks := b.model.Sites(b.Market.Next)
	if len(picks) == 0 {
		return nil
	}
	city, live := siting.With(*b.city, *b.live, places)
	u, err := b.try(ctx, english.Plural(len(picks), "new site", ""), city, live)
	if err != nil {
		return err
	}
	b.NewAPs = city.APs[len(b.city.APs):]
	b.add(u, b.Market.SitePrice*float64(len(picks)), b.NewAPs, picks)
	return nil
}

func (b buyer) tryBackhauls(ctx context.Context) error {
	mbps := b.Market.BackhaulMbps
	picks := b.model.Backhauls(b.Market.Next, mbps)
	if len(picks) == 0 {
		return nil
	}
	city, live := *b.city, *b.live
	city.APs, live.Events = slices.Clone(city.APs), slices.Clone(live.Events)
	var aps []scenario.AP
	for _, pick := range picks {
		city.APs[pick.Index].BackhaulMbps = mbps
		aps = append(aps, city.APs[pick.Index])
	}
	for i, event := range live.Events {
		restores := event.Kind == scenario.Backhaul && event.Value >= b.city.APs[event.Target].BackhaulMbps
		if restores {
			live.Events[i].Value = max(event.Value, city.APs[event.Target].BackhaulMbps)
		}
	}
	u, err := b.try(ctx, fmt.Sprintf("%s of %g Mbps", english.Plural(len(picks), "backhaul", ""), mbps), city, live)
	if err != nil {
		return err
	}
	b.add(u, b.Market.BackhaulPrice*float64(len(picks)), aps, picks)
	return nil
}

func (b buyer) tryTablets(ctx context.Context) error {
	city := *b.city
	if b.Market.TabletGB <= city.TabletGB {
		return nil
	}
	city.TabletGB, city.TabletMixGB = b.Market.TabletGB, nil
	u, err := b.try(ctx, fmt.Sprintf("%s of %g GB", english.Plural(b.Market.Tablets, "tablet", ""), city.TabletGB), city, *b.live)
	if err != nil {
		return err
	}
	b.add(u, b.Market.TabletPrice*float64(b.Market.Tablets), nil, nil)
	return nil
}

// heldShares gives, by title, the share of its first third that an access point has. Few views go further.
func heldShares(city *scenario.City, in *plan.Input, placed *placement.Placement) []float64 {
	const sampled = 64
	shares := make([]float64, len(city.Titles))
	for _, track := range in.Ranked() {
		held, early := chunk.NewSet(track.Count), 1+track.Count/3
		for i := range sampled {
			placed.Held(int32(i*len(city.APs)/sampled), &track.Track, held)
			for index := range held.All() {
				if index < early {
					shares[track.Title] += 1 / float64(sampled*early)
				}
			}
		}
	}
	return shares
}
