package scenario

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// flatteringShare of a catalogue on one disk is far more than in the reference city, where 200 GB hold under 1%.
const flatteringShare = 0.05

// Assumptions say in words what a scenario's figures rest on.
type Assumptions struct {
	// Made has a sentence for each of the catalogue, the viewers, their views, the sites, the radios and cellular.
	Made []string `json:"made"`
	// Hopeful has one for each of them that makes the figures better than a real city's would be.
	Hopeful []string `json:"hopeful,omitempty"`
}

// Assumed reads the assumptions off a scenario, so they are true wherever it came from and however it was edited.
func Assumed(city *City, live *Live) (a Assumptions) {
	held, heldText := city.DiskShare(), "all"
	if held < 1 {
		heldText = humanize.FtoaWithDigits(100*held, 2) + "%"
	}
	var vehicles int
	for _, v := range live.Vehicles {
		if v.Aboard == "" || v.Aboard == v.Name {
			vehicles++
		}
	}
	var seats string
	if most := slices.Max(append(live.Seats(), 0)); most > 1 {
		seats = fmt.Sprintf(", each shared by up to %d seats", most)
	}
	signal, cellular := meanShares(live.Vehicles)
	edges := len(city.RadioProfile) > 0 && slices.Min(city.RadioProfile) < 1
	radio := "steady all through a contact"
	if edges {
		radio = "weaker at the edges"
	}
	disk, backhaul := city.UsualSite()
	a.Made = []string{
		fmt.Sprintf("%s in %s, with chunks of %s for %g s. One disk holds %s of them in full size.", english.Plural(len(city.Titles), "title", ""),
			english.Plural(city.Rungs(), "picture size", ""), humanize.Bytes(uint64(city.ChunkBytes)), city.ChunkS, heldText),
		fmt.Sprintf("%s of %.4g GB in %s%s.", english.Plural(len(live.Vehicles), "tablet", ""), city.TabletGB, english.Plural(vehicles, "vehicle", ""), seats),
		fmt.Sprintf("The viewing, %s, is made up, unless you have put measured views in views.csv.", english.Plural(len(live.Views), "view", "")),
		fmt.Sprintf("The usual site has %.4g GB of disk and %.4g Mbps of backhaul.", disk, backhaul),
		fmt.Sprintf("Radios send up to %.4g Mbps, and %.4g to one tablet. They are %s, have %.0f%% of a full signal on average, and take %g s to join.",
			city.RadioAPMbps, city.RadioLinkMbps, radio, 100*signal, city.JoinS),
		fmt.Sprintf("Cellular gives a tablet %.3g Mbps on average.", cellular*city.CellularLinkMbps),
	}
	if held >= flatteringShare {
		a.Hopeful = append(a.Hopeful, "One disk holds "+heldText+" of this catalogue. If the real one is larger, the figures are too good: give it to roadside import with --titles.")
	}
	if !edges && signal == 1 {
		a.Hopeful = append(a.Hopeful, "The radios are ideal, so the figures are too good for a street. roadside import has street radios by default, and roadside city with --street.")
	}
	return a
}

// meanShares gives the signal and the cellular of the mean contact.
func meanShares(vehicles []Vehicle) (signal, cellular float64) {
	var contacts, fade, cellularFade float64
	for _, v := range vehicles {
		for _, c := range v.Contacts {
			contacts, fade, cellularFade = contacts+1, fade+float64(c.Fade), cellularFade+float64(c.CellularFade)
		}
	}
	return 1 - fade/max(contacts, 1), 1 - cellularFade/max(contacts, 1)
}

// UsualSite gives the median disk and backhaul of the access points, of which there must be one.
func (c *City) UsualSite() (storageGB, backhaulMbps float64) {
	var disks, backhauls []float64
	for _, ap := range c.APs {
		disks, backhauls = append(disks, ap.StorageGB), append(backhauls, ap.BackhaulMbps)
	}
	slices.Sort(disks)
	slices.Sort(backhauls)
	return disks[len(disks)/2], backhauls[len(backhauls)/2]
}

// DiskShare gives the part of the catalogue, in its full renditions, that the mean disk could hold.
func (c *City) DiskShare() float64 {
	var disks, catalogue float64
	for _, ap := range c.APs {
		disks += ap.StorageGB * 1e9
	}
	for _, t := range c.Titles {
		catalogue += float64(t.Chunks) * float64(c.ChunkBytes)
	}
	return disks / max(catalogue*float64(len(c.APs)), 1)
}
