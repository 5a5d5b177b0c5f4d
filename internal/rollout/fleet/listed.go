package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/scenario"
)

// A list is read again and again, mostly for the sake of other rows. So only what has changed in it is an order.

// A siteField is one that a list may give.
type siteField struct {
	name fleetapi.SiteField
	copy func(to, from *fleetapi.Site)
	// isAmount is set for one for which a city has a usual value.
	isAmount bool
}

// siteFields is in the order of lastListed, which is stored.
var siteFields = [...]siteField{
	{fleetapi.FieldPosition, func(to, from *fleetapi.Site) { to.Lon, to.Lat = from.Lon, from.Lat }, false},
	{fleetapi.FieldDistrict, func(to, from *fleetapi.Site) { to.District = from.District }, false},
	{fleetapi.FieldStorage, func(to, from *fleetapi.Site) { to.StorageGB = from.StorageGB }, true},
	{fleetapi.FieldBackhaul, func(to, from *fleetapi.Site) { to.BackhaulMbps = from.BackhaulMbps }, true},
}

// lastListed has the sum of what a list last gave for each of a site's fields, or 0.
type lastListed [len(siteFields)]uint64

// The sources of a listed value.
const fromRow, fromCity = "row", "city"

func (f siteField) sum(source string, site fleetapi.Site) uint64 {
	var s fleetapi.Site
	f.copy(&s, &site)
	sum := sha256.Sum256(fmt.Appendln(nil, source, s.Lon, s.Lat, s.StorageGB, s.BackhaulMbps, scenario.DistrictKey(s.District)))
	return binary.BigEndian.Uint64(sum[:])
}

func (f siteField) differs(a, b fleetapi.Site) bool {
	changed := a
	f.copy(&changed, &b)
	return changed != a
}

func checkListed(names []fleetapi.SiteField) error {
	for _, name := range names {
		if !slices.ContainsFunc(siteFields[:], func(f siteField) bool { return f.name == name }) {
			return fmt.Errorf("a list gives a position, district, storage_gb or backhaul_mbps, and no %.40q", name)
		}
	}
	return nil
}

// describe takes all of a registration but what the last list has said too.
func (m *member) describe(site fleetapi.Registration) { m.takeChanges(site, &m.Listed) }

// takeChanges takes what differs from the last file of its own kind, unless one of the other kind has just brought that.
func (m *member) takeChanges(site fleetapi.Registration, last *lastListed) {
	m.Name = site.Name
	for i, f := range siteFields {
		if slices.Contains(site.Listed, f.name) {
			before := last[i]
			last[i] = f.sum(fromRow, site.Site)
			if last[i] == before || last[i] == m.Newest[i] {
				continue
			}
			m.Newest[i] = last[i]
		}
		f.copy(&m.Site, &site.Site)
	}
}

// load is describe for a city's access point, of which what its row doesn't give is only a default. That fills in
// a new site. A city's own usual amount also replaces its earlier one. It reports a row that a later command overrules.
func (m *member) load(site fleetapi.Registration, physics *scenario.Physics, since *sinceLoad) (isOverruled bool) {
	before := m.Site
	usual, reference := usualSite(*physics), usualSite(scenario.Reference())
	for i, f := range siteFields {
		hasDefault := m.Listed[i] == 0 && m.Loaded[i] == 0 && (!f.differs(m.Site, usual) || !f.differs(m.Site, reference))
		hasLastUsual := m.Loaded[i] == f.sum(fromCity, m.Site)
		followsCity := f.isAmount && (hasDefault || hasLastUsual) && f.differs(usual, reference)
		switch {
		case slices.Contains(site.Listed, f.name):
		case f.isAmount && f.differs(site.Site, usual):
			site.Listed = append(site.Listed, f.name)
		case m.Name == "" || followsCity:
			m.Loaded[i] = f.sum(fromCity, site.Site)
		default:
			f.copy(&site.Site, &m.Site)
		}
	}
	m.takeChanges(site, &m.Loaded)
	for _, f := range siteFields {
		if since.hasSet(f, before) {
			f.copy(&m.Site, &before)
		}
	}
	return m.Site != site.Site
}

func usualSite(physics scenario.Physics) fleetapi.Site {
	return fleetapi.Site{StorageGB: physics.StorageGB, BackhaulMbps: physics.BackhaulMbps}
}

// loadForecasts is a change for revise. It takes those of a city's forecasts that are new, or have changed since the
// last load, and names the titles that keep another.
func (l *learning) loadForecasts(titles []scenario.Title, since *sinceLoad, known *knowledge, s *settings) (kept fleetapi.Named, err error) {
	before, err := getOrDoWithout[map[string]float64](l.archive, s.ListedForecasts)
	if err != nil {
		return kept, err
	}
	if since != nil {
		before = maps.Clone(known.forecasts)
		maps.DeleteFunc(before, func(name string, _ float64) bool { return since.forecasts[name] })
	}
	listed := map[string]float64{}
	maps.Copy(listed, before)
	var news []fleetapi.Forecast
	for _, t := range titles {
		name := title.Spelling(t.Name)
		inForce, isSet := known.forecasts[name]
		last, wasListed := before[name]
		if !isSet || wasListed && last != t.Forecast {
			news = append(news, fleetapi.Forecast{Title: t.Name, Views: t.Forecast})
		} else if inForce != t.Forecast {
			kept.Add(t.Name)
		}
		listed[name] = t.Forecast
	}
	err = putSetting(l.archive, s, settingListedForecasts, listed)
	if err != nil {
		return kept, err
	}
	return kept, l.storeForecasts(news, known, s)
}
