package fleet

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// folded leaves out of a name or a search what nobody types exactly: case, accents and spare spaces.
func folded(text string) string {
	plain := strings.Map(func(r rune) rune {
		if r >= '\u0300' && r <= '\u036f' {
			return -1
		}
		return r
	}, norm.NFKD.String(text))
	return strings.Join(strings.Fields(strings.ToLower(plain)), " ")
}
