package fleetapi

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Folded leaves out of a name or a search what nobody types exactly: case, accents and spare spaces.
func Folded(text string) string {
	plain := strings.Map(func(r rune) rune {
		if r >= '\u0300' && r <= '\u036f' {
			return -1
		}
		return r
	}, norm.NFKD.String(text))
	return strings.Join(strings.Fields(strings.ToLower(plain)), " ")
}

// NameFor gives a name as the history has it, if a group has that name however it was typed. Otherwise it gives what was typed.
func (g Groups) NameFor(typed string) string {
	name := typed
	for _, group := range slices.Concat(g.Lines, g.Vehicles) {
		if group.Name == typed {
			return typed
		} else if Folded(group.Name) == Folded(typed) {
			name = group.Name
		}
	}
	return name
}
