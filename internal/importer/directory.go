package importer

import (
	"regexp"
	"strings"
)

// shared stands for a name that several access points have.
const shared = -1

// directory finds an access point by any name that the list gives it, however a log spells that.
type directory struct {
	exact   map[string]int32
	aliases map[string]int32
}

func (d *directory) add(ap int32, names []string) {
	if d.aliases == nil {
		d.aliases = map[string]int32{}
	}
	for _, name := range names {
		key := nameKey(name)
		if other, taken := d.aliases[key]; taken && other != ap {
			d.aliases[key] = shared
		} else if name != "" {
			d.aliases[key] = ap
		}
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

var hardwareAddress = regexp.MustCompile(`^(?:[0-9a-f]{2}[:. -]?){5}[0-9a-f]{2}$`)

// nameKey ignores letter case and, in a hardware address, the marks between the digits.
func nameKey(name string) string {
	const digits = 12
	name = strings.ToLower(name)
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
