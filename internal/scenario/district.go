package scenario

import (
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
