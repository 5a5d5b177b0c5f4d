package scenario

import (
	"cmp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// DistrictKey is the same for all spellings of a district. It ignores letter case, how accents are stored,
// a full stop at the end, and the ".0" that scripts add to a number.
func DistrictKey(name string) string {
	key := strings.ToLower(norm.NFKC.String(strings.TrimRight(name, ".")))
	if strings.TrimLeft(key, "0123456789") == ".0" {
		return strings.TrimSuffix(key, ".0")
	}
	return key
}

// Spellings knows how many sites have each spelling of each district. Settings and events go by the spelling.
type Spellings struct {
	sites map[string]int
	// commonest is by DistrictKey.
	commonest map[string]string
}

// SpellingsOf takes the district of each site.
func SpellingsOf(districts []string) Spellings {
	s := Spellings{sites: map[string]int{}, commonest: map[string]string{}}
	for _, district := range districts {
		s.sites[district]++
		key := DistrictKey(district)
		rival, known := s.commonest[key]
		if !known || s.sites[district] > s.sites[rival] {
			s.commonest[key] = district
		}
	}
	return s
}

// Meant gives the district that a list means: the one that is spelt just so, or else the commonest spelling, or else a new one.
func (s Spellings) Meant(listed string) string {
	if s.sites[listed] > 0 {
		return listed
	}
	return s.Commonest(listed)
}

// Has reports whether any site is in a district, however it is spelt.
func (s Spellings) Has(district string) bool {
	_, known := s.commonest[DistrictKey(district)]
	return known
}

// Commonest gives the spelling of a district that most sites have, or the listed one if none is in it.
func (s Spellings) Commonest(listed string) string {
	return cmp.Or(s.commonest[DistrictKey(listed)], listed)
}
