// Package picture draws a placement as SVG: its copy counts by position, and where the copies are.
package picture

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

const (
	width, height   = 1320, 800
	mapTop, mapSize = 425, 300
)

// shades runs from least to most.
var shades = []string{"#d9dee3", "#b3cde3", "#6fa8d6", "#2f7ab9", "#54278f", "#b5177e", "#f0521d"}

type canvas struct {
	strings.Builder
	in     *plan.Input
	index  *placement.Index
	ranked []*plan.Track // most popular first
}

// SVG draws a placement that was made for this input. Of a ladder, it shows the full rendition.
func SVG(in *plan.Input, p *placement.Placement) []byte {
	c := &canvas{in: in, index: p.Index(), ranked: in.Ranked()}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, width, height)
	c.WriteString(`<rect width="100%" height="100%" fill="white"/>`)
	if len(in.APs) > 0 && len(in.Tracks) > 0 {
		c.chart()
		c.maps()
	}
	c.WriteString("</svg>\n")
	return []byte(c.String())
}

func (c *canvas) text(x, y float64, style, text string) {
	fmt.Fprintf(c, `<text x="%.0f" y="%.0f" %s>%s</text>`+"\n", x, y, style, text)
}

// part gives the tracks between two shares of the ranking, and at least one.
func (c *canvas) part(from, to float64) []*plan.Track {
	n := float64(len(c.ranked))
	return c.ranked[int(from*n):max(int(to*n), int(from*n)+1)]
}

// held gives, for each access point, the share of these tracks' chunks at a position that it holds.
// It gives nil if no track is that long.
func (c *canvas) held(tracks []*plan.Track, position int32) []float64 {
	tracks = slices.DeleteFunc(slices.Clone(tracks), func(t *plan.Track) bool { return t.Count <= position })
	if len(tracks) == 0 {
		return nil
	}
	shares := make([]float64, len(c.in.APs))
	for _, t := range tracks {
		for _, ap := range c.index.Holders(chunk.ID{Track: t.ID, Index: position}, nil) {
			shares[ap] += 1 / float64(len(tracks))
		}
	}
	return shares
}

// longest gives the length that a tenth of the tracks reach. Means over fewer would be noise.
func (c *canvas) longest() int32 {
	counts := make([]int32, len(c.ranked))
	for i, t := range c.ranked {
		counts[i] = t.Count
	}
	slices.Sort(counts)
	return max(counts[len(counts)*9/10], 1)
}

// chart plots mean copy counts against position, both on logarithmic scales.
func (c *canvas) chart() {
	const left, top, wide, high = 70, 45, 1000, 290
	const fewest = 0.1 // copies that the scale shows
	x := func(position float64) float64 { return left + wide*math.Log(position)/math.Log(float64(c.longest()+1)) }
	y := func(copies float64) float64 {
		return top + high*(1-math.Log(max(copies/fewest, 1))/math.Log(float64(len(c.in.APs))/fewest))
	}
	c.text(left, 25, `font-weight="bold"`, "Mean copies of a chunk, by its position in the title")
	for n := 1.0; n <= float64(c.longest()); n *= 10 {
		fmt.Fprintf(c, `<path d="M%.0f %dv%d" stroke="#ddd"/>`, x(n), top, high)
		c.text(x(n), top+high+18, `text-anchor="middle"`, fmt.Sprintf("chunk %.0f", n))
	}
	for n := fewest; n <= float64(len(c.in.APs)); n *= 10 {
		fmt.Fprintf(c, `<path d="M%d %.0fh%d" stroke="#ddd"/>`, left, y(n), wide)
		c.text(left-8, y(n)+4, `text-anchor="end"`, fmt.Sprintf("%.5g", n))
	}
	for i, group := range []struct {
		from, to float64
		name     string
	}{{0, 0.01, "top 1% of titles"}, {0.01, 0.1, "next 9%"}, {0.1, 0.3, "next 20%"}, {0.3, 1, "the other 70%"}, {0, 1, "all titles"}} {
		colour := shades[len(shades)-1-i]
		if group.to-group.from == 1 {
			colour = "black"
		}
		fmt.Fprintf(c, `<polyline fill="none" stroke-width="2.5" stroke="%s" points="`, colour)
		for position := int32(0); position < c.longest(); position += 1 + position/8 {
			if shares := c.held(c.part(group.from, group.to), position); shares != nil {
				copies := 0.0
				for _, share := range shares {
					copies += share
				}
				fmt.Fprintf(c, "%.1f,%.1f ", x(float64(position+1)), y(copies))
			}
		}
		c.WriteString(`"/>`)
		c.text(left+wide+30, float64(top+20+22*i), `font-weight="bold" fill="`+colour+`"`, group.name)
	}
}

// maps draws the traffic, and beside it the holders of three chunks of one popular title.
func (c *canvas) maps() {
	contacts := c.in.Traffic().Contacts
	c.drawMap(0, "Traffic: contacts of each access point", contacts)
	for i, shade := range shades {
		fmt.Fprintf(c, `<rect x="%d" y="%d" width="24" height="10" fill="%s"/>`, 40+24*i, mapTop+mapSize+25, shade)
	}
	c.text(34, mapTop+mapSize+35, `text-anchor="end"`, "0")
	c.text(float64(46+24*len(shades)), mapTop+mapSize+35, "", fmt.Sprintf("%.0f", slices.Max(contacts)))

	rank := len(c.ranked) / 100
	title := c.ranked[rank : rank+1]
	for i, position := range []int32{0, min(plan.EarlyChunks-1, title[0].Count/12), title[0].Count / 2} {
		if held := c.held(title, position); held != nil {
			c.drawMap(i+1, fmt.Sprintf("Holders of chunk %d of the title ranked %d", position+1, rank+1), held)
			var copies, passing, mean float64
			for ap, n := range contacts {
				copies, passing, mean = copies+held[ap], passing+held[ap]*n, mean+n/float64(len(contacts))
			}
			c.text(float64(20+(i+1)*(mapSize+25)), mapTop+mapSize+35, "",
				fmt.Sprintf("%.0f copies, with %.1f times the mean traffic", copies, passing/max(copies*mean, 1e-9)))
		}
	}
}

func (c *canvas) drawMap(column int, heading string, values []float64) {
	left, top := float64(20+column*(mapSize+25)), float64(mapTop)
	c.text(left, top-15, `font-weight="bold" font-size="12"`, heading)
	west, east, south, north := math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)
	stray := geo.Strays(c.in.APs, func(ap plan.AP) geo.Position { return geo.Position{Lon: ap.Lon, Lat: ap.Lat} })
	for i, ap := range c.in.APs {
		if stray[i] {
			continue
		}
		west, east, south, north = min(west, ap.Lon), max(east, ap.Lon), min(south, ap.Lat), max(north, ap.Lat)
	}
	squeeze := math.Cos(south * math.Pi / 180)
	scale, radius := mapSize/max((east-west)*squeeze, north-south, 1e-9), min(5, max(0.8, 80/math.Sqrt(float64(len(values)))))
	highest := max(slices.Max(values), 1e-9)
	for _, i := range slices.Backward(ranking.Of(values)) {
		if stray[i] {
			continue
		}
		shade := min(int(math.Sqrt(values[i]/highest)*float64(len(shades))), len(shades)-1)
		fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="%.1f" fill="%s"/>`,
			left+(c.in.APs[i].Lon-west)*squeeze*scale, top+(north-c.in.APs[i].Lat)*scale, radius, shades[shade])
	}
}
