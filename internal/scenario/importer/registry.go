package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// samePlaceM covers positions that one edition of a list rounds to four decimals, and another doesn't.
	samePlaceM = 10
	// surveyM is how far a better survey may shift an access point. It then still covers the same road.
	surveyM = 50
)

// Match says what to go by, where a list's names and positions disagree with the registered ones.
type Match string

// The ways to match. With Refuse, such a list is an error.
const (
	Refuse     Match = ""
	ByName     Match = "name"
	ByPosition Match = "position"
)

// Registered is an access point that the origin knows.
type Registered struct {
	Name string
	geo.Position
	Retired bool
	// A list that says nothing of these leaves them as they are.
	District                string
	StorageGB, BackhaulMbps float64
}

// Registry finds the registered access points in a newer edition of their list. Names alone can't: one
// edition's may be line numbers, an export's own numbering, or from another column than the next one's.
type Registry struct {
	APs   []Registered
	Match Match
	// Column, if set, is the heading of the list's column that names its rows.
	Column string
}

var (
	lineNumberName = regexp.MustCompile(`^(line|feature)\d+$`)
	// placeSuffix tells apart the rows of one list that have one name. numberSuffix may be nameTheNew's, or the operator's own.
	placeSuffix  = regexp.MustCompile(`( \((line|feature) \d+\))+$`)
	numberSuffix = regexp.MustCompile(` \(\d+\)$`)
)

// ownNames gives the keys of the names that an access point goes by, without those made of its place in a file.
func ownNames(names ...string) (keys []string) {
	for _, name := range names {
		bare := placeSuffix.ReplaceAllString(name, "")
		if bare != "" && !lineNumberName.MatchString(numberSuffix.ReplaceAllString(bare, "")) {
			keys = append(keys, nameKey(name), nameKey(bare))
		}
	}
	return keys
}

// registeredNames gives the ownNames of each. One such as "Quay (2)" also goes by "Quay" if it may have got its number
// because that name was taken, unless the list has it with its number, or has "Quay" only for Quay itself.
func (r Registry) registeredNames(listed []scenario.AP, labels map[int32][]string) [][]string {
	named, isListed := map[string]Registered{}, map[string]bool{}
	for _, ap := range r.APs {
		named[ap.Name] = ap
	}
	rows := map[string][]geo.Position{}
	for i, ap := range listed {
		isListed[nameKey(ap.Name)] = true
		own := ownNames(namesOfRow(ap.Name, labels[int32(i)])...)
		slices.Sort(own)
		for _, key := range slices.Compact(own) {
			rows[key] = append(rows[key], geo.Position{Lon: ap.Lon, Lat: ap.Lat})
		}
	}
	keys := make([][]string, len(r.APs))
	for i, ap := range r.APs {
		keys[i] = ownNames(ap.Name)
		namesake, isTaken := named[numberSuffix.ReplaceAllString(ap.Name, "")]
		if isTaken && !isListed[nameKey(ap.Name)] && !namesake.hasOnlyRow(rows[nameKey(namesake.Name)], ap) {
			keys[i] = ownNames(ap.Name, namesake.Name)
		}
	}
	return keys
}

// hasOnlyRow reports whether, of the rows with its name, one is near it and no other is near it or its neighbour.
func (ap Registered) hasOnlyRow(rows []geo.Position, neighbour Registered) bool {
	var own, others int
	for _, row := range rows {
		switch {
		case row.Distance(ap.Position) <= surveyM:
			own++
		case row.Distance(neighbour.Position) <= surveyM:
			others++
		}
	}
	return !ap.Retired && own == 1 && others == 0
}

// likeness is how a listed access point resembles a registered one, the strongest first.
type likeness int

const (
	sameNameAndPlace likeness = iota
	sameNameNearby
	samePlaceUnnamed // one of the two has no name of its own
	samePlaceOtherName
	nearbyUnnamed
	sameNameElsewhere
)

type pairing struct {
	listed, registered int
	likeness           likeness
	metres             float64
}

// Rename gives each access point of a city the name that it is registered under, and each new one a name
// that is free.
func (r Registry) Rename(city *scenario.City) error { return r.rename(city.APs, nil) }

// rename is also given the other labels that the list has for each, if any.
func (r Registry) rename(listed []scenario.AP, labels map[int32][]string) error {
	names := make([]string, len(listed))
	found := make([]bool, len(r.APs))
	var doubtful []pairing
	for _, p := range r.pairings(listed, labels) {
		if names[p.listed] != "" || found[p.registered] {
			continue
		}
		taken, inDoubt := r.settle(p)
		if inDoubt {
			doubtful = append(doubtful, p)
		}
		if taken || inDoubt {
			names[p.listed] = r.APs[p.registered].Name
			found[p.registered] = true
		}
	}
	if len(doubtful) > 0 {
		return r.disagreement(listed, doubtful)
	}
	r.nameTheNew(listed, names)
	for i, name := range names {
		listed[i].Name = name
	}
	return nil
}

// settle says whether the two of a pairing are one access point, or that only the operator can tell.
func (r Registry) settle(p pairing) (same, inDoubt bool) {
	switch p.likeness {
	case samePlaceOtherName, nearbyUnnamed:
		return r.Match == ByPosition, r.Match == Refuse
	case sameNameElsewhere:
		return r.Match == ByName, r.Match == Refuse
	}
	return true, false
}

// pairings lists every listed and registered access point that may be one, the likeliest first.
func (r Registry) pairings(listed []scenario.AP, labels map[int32][]string) (all []pairing) {
	if len(r.APs) == 0 {
		return nil
	}
	plane := geo.PlaneAt(r.APs[0].Lon, r.APs[0].Lat)
	near := geo.NewIndex(surveyM)
	byName := map[string][]int{}
	keys := r.registeredNames(listed, labels)
	for i, ap := range r.APs {
		near.Add(plane.Point(ap.Lon, ap.Lat))
		if keys[i] != nil {
			byName[nameKey(ap.Name)] = append(byName[nameKey(ap.Name)], i)
		}
	}
	for i, ap := range listed {
		at := geo.Position{Lon: ap.Lon, Lat: ap.Lat}
		names := namesOfRow(ap.Name, labels[int32(i)])
		own := ownNames(names...)
		for other := range near.Within(plane.Point(ap.Lon, ap.Lat)) {
			metres := at.Distance(r.APs[other].Position)
			how, alike := resemble(own, keys[other], metres)
			if alike {
				all = append(all, pairing{i, int(other), how, metres})
			}
		}
		for _, name := range names {
			for _, other := range byName[nameKey(name)] {
				all = append(all, pairing{i, other, sameNameElsewhere, at.Distance(r.APs[other].Position)})
			}
		}
	}
	// A mast may have a retired access point and the one that replaced it.
	retired := func(p pairing) int {
		if r.APs[p.registered].Retired {
			return 1
		}
		return 0
	}
	otherName := func(p pairing) int {
		if listed[p.listed].Name == r.APs[p.registered].Name {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(all, func(a, b pairing) int {
		return cmp.Or(cmp.Compare(a.likeness, b.likeness), retired(a)-retired(b), cmp.Compare(a.metres, b.metres), otherName(a)-otherName(b))
	})
	return all
}

// namesOfRow gives the names that may tie a row to an access point. A number counts only if the row goes by it: in
// another column it may be an export's count of its rows.
func namesOfRow(name string, labels []string) []string {
	return append([]string{name}, slices.DeleteFunc(slices.Clone(labels), onlyNumber.MatchString)...)
}

// resemble compares two access points that are within surveyM of each other.
func resemble(names, others []string, metres float64) (how likeness, alike bool) {
	sameName := slices.ContainsFunc(names, func(name string) bool { return slices.Contains(others, name) })
	unnamed := len(names) == 0 || len(others) == 0
	samePlace := metres <= samePlaceM
	switch {
	case samePlace && sameName:
		return sameNameAndPlace, true
	case samePlace && unnamed:
		return samePlaceUnnamed, true
	case samePlace:
		return samePlaceOtherName, true
	case sameName:
		return sameNameNearby, true
	}
	return nearbyUnnamed, unnamed
}

func (r Registry) disagreement(listed []scenario.AP, doubtful []pairing) error {
	p := doubtful[0]
	name := listed[p.listed].Name
	example := fmt.Sprintf("%.60q is listed %.0f m from where %.60q is registered", name, p.metres, r.APs[p.registered].Name)
	if p.likeness == sameNameElsewhere {
		example = fmt.Sprintf("%.60q is listed %.0f m from where it is registered", r.APs[p.registered].Name, p.metres)
	}
	return fmt.Errorf("the names and positions disagree with the registered ones for %d of %d access points, so nothing was changed: %s. "+
		"Give --match name if the names are right (a known one moves, and another is new), or --match position if they have changed",
		len(doubtful), len(listed), example)
}

// nameTheNew fills in the names that are empty.
func (r Registry) nameTheNew(listed []scenario.AP, names []string) {
	taken := map[string]bool{}
	for _, ap := range r.APs {
		taken[ap.Name] = true
	}
	for i, ap := range listed {
		if names[i] != "" {
			continue
		}
		names[i] = ap.Name
		for number := 2; taken[names[i]]; number++ {
			names[i] = fmt.Sprintf("%s (%d)", ap.Name, number)
		}
		taken[names[i]] = true
	}
}

// checkRegion fails for an entry that can't be in the city of the registered access points. Each keeps its index for good.
// A wild one is to be dropped, and fails only if it is swapped.
func (r Registry) checkRegion(entries []listedAP, wild []bool) error {
	if len(r.APs) == 0 {
		return nil
	}
	nodes := make([]scenario.Node, len(r.APs))
	for i, ap := range r.APs {
		nodes[i] = scenario.Node{Lon: ap.Lon, Lat: ap.Lat}
	}
	extent := scenario.ExtentOf(nodes)
	for i, entry := range entries {
		if err := extent.CheckAxes(entry.Lon, entry.Lat); err != nil {
			return fmt.Errorf("%s (%.60s): %w", entry.where, entry.label(), err)
		}
		if !wild[i] && !slices.ContainsFunc(r.APs, func(ap Registered) bool { return ap.Distance(entry.Position) <= geo.RegionM }) {
			return fmt.Errorf("%s (%.60s): lon %v, lat %v is far from every registered access point: are the two swapped? "+
				"If it is right, register one there by itself first", entry.where, entry.label(), entry.Lon, entry.Lat)
		}
	}
	return nil
}

// column gives the one of a list's labels under which most of its entries are registered nearby, or -1.
func (r Registry) column(entries []listedAP) int {
	places := map[string]geo.Position{}
	for _, ap := range r.APs {
		places[nameKey(ap.Name)] = ap.Position
	}
	counts := make([]int, len(entries[0].labels))
	for _, entry := range entries {
		for column, label := range entry.labels {
			place, known := places[nameKey(label)]
			if known && place.Distance(entry.Position) <= surveyM {
				counts[column]++
			}
		}
	}
	if len(counts) == 0 || slices.Max(counts) == 0 {
		return -1
	}
	return slices.Index(counts, slices.Max(counts))
}

// hasAt reports whether an access point is registered at a position.
func (r Registry) hasAt(position geo.Position) bool {
	return slices.ContainsFunc(r.APs, func(ap Registered) bool { return ap.Distance(position) <= samePlaceM })
}

func (r Registry) spellings() scenario.Spellings {
	districts := make([]string, len(r.APs))
	for i, ap := range r.APs {
		districts[i] = ap.District
	}
	return scenario.SpellingsOf(districts)
}
