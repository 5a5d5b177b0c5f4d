package account

import "velmora.example/roadside.git/internal/scenario"

// Account has a Group for the busiest tenth of the sites, the next fifth and the rest.
type Account []Group

// Group is the account of some sites in the scored window.
type Group struct {
	Name     string   `json:"name"`
	Sites    int      `json:"sites"`
	Radio    Radio    `json:"radio"`
	Backhaul Backhaul `json:"backhaul"`
	Loss     Loss     `json:"loss"`
}

// Uses are the shares of a link that both kinds have.
type Uses struct {
	PlayedFull    float64 `json:"played_full"`
	PlayedSmaller float64 `json:"played_smaller"`
	// ViewerLeft is chunks beyond the one at which the passenger stopped.
	ViewerLeft  float64 `json:"viewer_left"`
	TabletStock float64 `json:"tablet_stock"`
	// Repeats is chunks that were played in another rendition, and pieces that were given up or fetched again.
	Repeats float64 `json:"pieces_and_repeats"`
	Control float64 `json:"control"`
	// Idle is all the rest, with the time in which a site was off or cut off.
	Idle float64 `json:"idle"`
}

func (s *Uses) of(u use) *float64 { return s.spent()[u] }

// spent lists the shares in the order of the uses, and then control.
func (s *Uses) spent() []*float64 {
	return []*float64{&s.PlayedFull, &s.PlayedSmaller, &s.ViewerLeft, &s.TabletStock, &s.Repeats, &s.Control}
}

// Radio has shares of the radios' time. Its Uses add up to 1.
type Radio struct {
	Uses
	// WeakMoment is the part of the played chunks' time that each contact's best rate would have saved.
	// WeakMomentOfAll is the same for all that views were sent.
	WeakMoment      float64 `json:"weak_moment"`
	WeakMomentOfAll float64 `json:"weak_moment_of_all"`
}

// Backhaul has shares of the downlinks. All but CopyAlsoMet add up to 1.
type Backhaul struct {
	Uses
	// Uncollected was staged or relayed, and sent to no tablet. Pending is the same of the window's last two minutes.
	Uncollected float64 `json:"uncollected"`
	Pending     float64 `json:"pending"`
	// SurpriseHits is all that was pulled of the much watched titles that nobody forecast, as spare copies or as relays.
	SurpriseHits float64 `json:"surprise_hits"`
	Filling      float64 `json:"filling"`
	// CopyAlsoMet is the part of the played chunks of which a site also offered a placed full copy in time.
	CopyAlsoMet float64 `json:"copy_also_met"`
}

// Loss has the parts of the city's viewing_loss that arose while a site of the group was the last one joined.
// The first four, over all groups, add up to it.
type Loss struct {
	// NoCopy and CopyMet are picture and steps, by whether a site offered a placed full copy in time.
	NoCopy    float64 `json:"no_full_copy_met"`
	CopyMet   float64 `json:"full_copy_met"`
	Stall     float64 `json:"stall"`
	StartWait float64 `json:"start_wait"`
	// Steps is the part that came of changing rendition, and FirstMinutes that of each view's first three minutes.
	Steps        float64 `json:"steps"`
	FirstMinutes float64 `json:"first_three_minutes"`
}

// Account works out the shares. Every view must have been closed.
func (b *Book) Account() Account {
	account := make(Account, len(groups))
	var capacities [len(groups)]float64
	seconds := b.city.ScoreToS - b.city.ScoreFromS
	for ap := range b.sites {
		s := &b.sites[ap]
		g := &account[s.group]
		g.Sites++
		g.Radio.Control += s.controlAir
		g.Radio.TabletStock += s.stockAir
		s.addBackhaul(&g.Backhaul)
		capacities[s.group] += seconds * scenario.BytesPerSecond(b.city.APs[ap].BackhaulMbps) * scenario.Payload
	}
	for i := range account {
		g, t := &account[i], &b.totals[i]
		g.Name = groups[i].name
		for u := range useCount {
			*g.Radio.of(u) += t.air[u].seconds()
		}
		radio, backhaul, radioSeconds := &g.Radio, &g.Backhaul, seconds*float64(g.Sites)
		radio.Idle = 1 - divide(radioSeconds, radio.spent()...)
		radio.WeakMoment, radio.WeakMomentOfAll = ratio(t.weakPlayed.seconds(), radioSeconds), ratio(t.weak.seconds(), radioSeconds)
		backhaul.Idle = 1 - divide(capacities[i], append(backhaul.spent(), &backhaul.Uncollected, &backhaul.Pending, &backhaul.SurpriseHits, &backhaul.Filling)...)
		backhaul.CopyAlsoMet = ratio(backhaul.CopyAlsoMet, capacities[i])
		part := func(lost sum) float64 { return ratio(lost.seconds(), b.watched.seconds()) }
		g.Loss = Loss{part(t.noCopy), part(t.copyMet), part(t.stall), part(t.startWait), part(t.steps), part(t.firstMinutes)}
	}
	return account
}

// divide turns amounts into shares of a whole, and gives their sum.
func divide(whole float64, amounts ...*float64) (total float64) {
	for _, amount := range amounts {
		*amount = ratio(*amount, whole)
		total += *amount
	}
	return total
}

func ratio(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}
