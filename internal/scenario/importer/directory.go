package importer

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// shared stands for a name that several access points have.
const shared = -1

// directory finds an access point by any name that the list gives it, however a log spells that.
type directory struct {
	exact   map[string]int32
	aliases map[string]int32
}

// add lists an access point under its name and its other labels. Those that are bare numbers are
// left out: a row's number would pass for the name of one that the list lacks.
func (d *directory) add(ap int32, name string, labels []string) {
	if d.aliases == nil {
		d.aliases = map[string]int32{}
	}
	for _, name := range append(slices.DeleteFunc(slices.Clone(labels), isNumber), name) {
		key := nameKey(name)
		if other, taken := d.aliases[key]; taken && other != ap {
			d.aliases[key] = shared
		} else {
			d.aliases[key] = ap
		}
	}
}

// addPlace lists a name that is no one access point's, unless one has it.
func (d *directory) addPlace(name string) {
	if _, listed := d.aliases[nameKey(name)]; !listed {
		d.add(shared, name, nil)
	}
}

// find takes the first of the names that is known. RADIUS writes the network after a colon: "00-10-A4-23-19-C0:CityWiFi".
func (d *directory) find(names []string) (ap int32, listed bool) {
	for _, name := range names {
		if ap, listed := d.exact[name]; listed {
			return ap, true
		}
		for rest := name; rest != ""; rest = rest[:max(0, strings.LastIndexByte(rest, ':'))] {
			if ap, listed := d.aliases[nameKey(rest)]; listed && ap != shared {
				return ap, true
			}
		}
	}
	return 0, false
}

func isNumber(name string) bool { return strings.Trim(name, "0123456789") == "" }

func withoutPointZero(name string) string {
	if whole := strings.TrimSuffix(name, ".0"); isNumber(whole) {
		return whole
	}
	return name
}

var hardwareAddress = regexp.MustCompile(`^(?:[0-9a-f]{2}[:. -]?){5}[0-9a-f]{2}$`)

// nameKey ignores letter case, how accents are stored, the ".0" that scripts add to a number and,
// in a hardware address, the marks between the digits.
func nameKey(name string) string {
	const digits = 12
	name = withoutPointZero(strings.ToLower(norm.NFKC.String(name)))
	if len(name) <= digits || !hardwareAddress.MatchString(name) {
		return name
	}
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(":. -", r) {
			return -1
		}
		return r
	}, name)
}
