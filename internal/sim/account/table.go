package account

import (
	"fmt"
	"io"
	"strings"
)

// A line of the table has a figure for each group. An indented one is a part of those above it.
type line struct {
	name string
	of   func(*Group) float64
}

var radioLines = []line{
	{"played at full size", func(g *Group) float64 { return g.Radio.PlayedFull }},
	{"played smaller", func(g *Group) float64 { return g.Radio.PlayedSmaller }},
	{"  sent at a weak moment", func(g *Group) float64 { return g.Radio.WeakMoment }},
	{"the viewer left", func(g *Group) float64 { return g.Radio.ViewerLeft }},
	{"tablets' stocks", func(g *Group) float64 { return g.Radio.TabletStock }},
	{"pieces and repeats", func(g *Group) float64 { return g.Radio.Repeats }},
	{"control", func(g *Group) float64 { return g.Radio.Control }},
	{"idle", func(g *Group) float64 { return g.Radio.Idle }},
}

var backhaulLines = []line{
	{"played at full size", func(g *Group) float64 { return g.Backhaul.PlayedFull }},
	{"played smaller", func(g *Group) float64 { return g.Backhaul.PlayedSmaller }},
	{"  a copy was also met in time", func(g *Group) float64 { return g.Backhaul.CopyAlsoMet }},
	{"the viewer left", func(g *Group) float64 { return g.Backhaul.ViewerLeft }},
	{"never collected", func(g *Group) float64 { return g.Backhaul.Uncollected }},
	{"not yet collected at the end", func(g *Group) float64 { return g.Backhaul.Pending }},
	{"surprise hits", func(g *Group) float64 { return g.Backhaul.SurpriseHits }},
	{"tablets' stocks", func(g *Group) float64 { return g.Backhaul.TabletStock }},
	{"filling", func(g *Group) float64 { return g.Backhaul.Filling }},
	{"pieces and repeats", func(g *Group) float64 { return g.Backhaul.Repeats }},
	{"control", func(g *Group) float64 { return g.Backhaul.Control }},
	{"idle", func(g *Group) float64 { return g.Backhaul.Idle }},
}

var lossLines = []line{
	{"no full copy was met", func(g *Group) float64 { return g.Loss.NoCopy }},
	{"a full copy was met in time", func(g *Group) float64 { return g.Loss.CopyMet }},
	{"  steps between renditions", func(g *Group) float64 { return g.Loss.Steps }},
	{"stall", func(g *Group) float64 { return g.Loss.Stall }},
	{"slow start", func(g *Group) float64 { return g.Loss.StartWait }},
	{"  in the first three minutes", func(g *Group) float64 { return g.Loss.FirstMinutes }},
}

// WriteTable writes the account for a person to read. It leaves out the lines that are 0 for every group.
func (a Account) WriteTable(out io.Writer) error {
	var text strings.Builder
	a.writeLines(&text, "% of radio time", radioLines, 100, 1)
	a.writeLines(&text, "% of backhaul", backhaulLines, 100, 1)
	a.writeLines(&text, "viewing_loss", lossLines, 1, 4)
	_, err := io.WriteString(out, text.String())
	return err
}

func (a Account) writeLines(text *strings.Builder, heading string, lines []line, scale float64, decimals int) {
	fmt.Fprintf(text, "\n%-30s", heading)
	for _, g := range a {
		fmt.Fprintf(text, " %13s", g.Name)
	}
	text.WriteByte('\n')
	for _, l := range lines {
		cells, isZero := "", true
		for i := range a {
			value := l.of(&a[i])
			cells += fmt.Sprintf(" %13.*f", decimals, scale*value)
			isZero = isZero && value == 0
		}
		if !isZero {
			fmt.Fprintf(text, "%-30s%s\n", l.name, cells)
		}
	}
}
