package compare

import (
	"fmt"
	"strings"

	"velmora.example/roadside.git/internal/sim/tablets"
)

// The only text in the plots is numbers and the fixed names of placements and tablets.
const (
	svgOpen                       = `<svg xmlns="http://www.w3.org/2000/svg" width="760" height="%d" font-family="sans-serif" font-size="13"><rect width="100%%" height="100%%" fill="white"/><text x="10" y="20" font-weight="bold">%s</text>`
	ours, withOurTablet, theOther = "#0b7a53", "#6baed6", "#8c8c8c"
)

func (r *Row) colour() string {
	switch {
	case r.Pair == Product:
		return ours
	case r.Tablet == tablets.Full:
		return withOurTablet
	}
	return theOther
}

// bars plots each pair's late share.
func (c Comparison) bars() string {
	var b strings.Builder
	fmt.Fprintf(&b, svgOpen, 45+22*len(c), "Chunks that did not arrive over Wi-Fi by their deadline")
	for i, r := range c.ranked() {
		y, width := 35+22*i, 500*r.LateShare
		fmt.Fprintf(&b, `<text x="190" y="%d" text-anchor="end">%s</text><rect x="200" y="%d" width="%.1f" height="17" fill="%s"/><text x="%.1f" y="%d">%.1f%%</text>`,
			y+13, r.Pair, y, width, r.colour(), 205+width, y+13, 100*r.LateShare)
	}
	return b.String() + "</svg>\n"
}

// lines plots the late share by minute, for the product and the best peers.
func (c Comparison) lines() string {
	var b strings.Builder
	fmt.Fprintf(&b, svgOpen, 330, "Late share in each scored minute")
	var rows []*Row
	top := 0.01
	for i := range c {
		if r := &c[i]; i == 0 || r == c.BestPeer(false) || r == c.BestPeer(true) {
			rows = append(rows, r)
			for _, minute := range r.ByMinute {
				top = max(top, minute.LateShare)
			}
		}
	}
	for tick := range 5 {
		y := 300 - 65*tick
		fmt.Fprintf(&b, `<path d="M60 %dh520" stroke="#ddd"/><text x="55" y="%d" text-anchor="end">%.1f%%</text>`, y, y+4, 25*top*float64(tick))
	}
	for _, r := range rows {
		points, y := "", 0.0
		for i, minute := range r.ByMinute {
			y = 300 - 260*minute.LateShare/top
			points += fmt.Sprintf("%.1f,%.1f ", 60+520*float64(i)/float64(max(len(r.ByMinute)-1, 1)), y)
		}
		fmt.Fprintf(&b, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/><text x="588" y="%.1f" fill="%[2]s">%[4]s</text>`, points, r.colour(), y+4, r.Pair)
	}
	if len(c) > 0 {
		fmt.Fprintf(&b, `<text x="60" y="320">0</text><text x="580" y="320" text-anchor="end">%d min</text>`, len(c[0].ByMinute))
	}
	return b.String() + "</svg>\n"
}
