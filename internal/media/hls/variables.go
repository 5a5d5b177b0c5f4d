package hls

import (
	"fmt"
	"regexp"
	"strings"
)

// maxExpandedBytes bounds a line, whose variables could otherwise double it again and again.
const maxExpandedBytes = 8 << 10

var variableUse = regexp.MustCompile(`\{\$([\w-]+)\}`)

// Expand gives a line of the playlist with its variables (#EXT-X-DEFINE) filled in.
func (p *Playlist) Expand(line string) string {
	if len(p.variables) == 0 {
		return line
	}
	room := maxExpandedBytes
	return variableUse.ReplaceAllStringFunc(line, func(use string) string {
		value, known := p.variables[use[len("{$"):len(use)-1]]
		room -= len(value)
		if !known || room < 0 {
			return use
		}
		return value
	})
}

// IsURI reports whether one of Lines names a segment or a variant.
func IsURI(line string) bool { return line != "" && line[0] != '#' }

// expand is Expand for a line that players read, in which each variable must be defined by now.
func (p *parser) expand(line string) string {
	if strings.HasPrefix(line, "#EXTINF") || !strings.Contains(line, "{$") {
		return line
	}
	line = p.Expand(line)
	left := variableUse.FindString(line)
	if left != "" {
		p.flaw("no #EXT-X-DEFINE before it gives %.60s a value of up to %d bytes", left, maxExpandedBytes)
	}
	return line
}

func (p *parser) define(values map[string]string) error {
	name, value := values["NAME"], values["VALUE"]
	if values["QUERYPARAM"] != "" {
		return fmt.Errorf("the variable %.40q comes from the playlist's address, and a tablet's has no query: give it a NAME and a VALUE", values["QUERYPARAM"])
	}
	if values["IMPORT"] != "" {
		var known bool
		name = values["IMPORT"]
		value, known = p.imports[name]
		if !known {
			return fmt.Errorf("the variable %.40q is imported, and no top playlist defines it", name)
		}
	}
	if _, repeated := p.variables[name]; repeated || name == "" {
		return fmt.Errorf("each #EXT-X-DEFINE needs a name of its own, and this one has %.40q", name)
	}
	if p.variables == nil {
		p.variables = map[string]string{}
	}
	p.variables[name] = value
	return nil
}
