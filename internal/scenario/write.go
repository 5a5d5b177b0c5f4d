package scenario

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/numeral"
	"velmora.example/roadside.git/internal/base/table"
)

// CheckEmpty fails if dir holds anything, since Write never replaces files.
func CheckEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty: a scenario is written only to a new or empty folder", dir)
	}
	return nil
}

// Write stores a scenario in a new or empty folder; live may be nil. It writes city.json last, so
// a folder that was left half-written does not load.
func Write(dir string, city *City, live *Live) error {
	if err := CheckEmpty(dir); err != nil {
		return err
	}
	w := &writer{city: city}
	w.writeMap(dir)
	w.writeAnnouncements(dir)
	w.writePeriod(filepath.Join(dir, historyDir), &city.History)
	if live != nil {
		w.writePeriod(filepath.Join(dir, liveDir), &live.Period)
		w.writeEvents(filepath.Join(dir, liveDir), live.Events)
	}
	if err := w.group.Wait(); err != nil {
		return err
	}
	physics, err := json.MarshalIndent(city.Physics, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, physicsFile), append(physics, '\n'), 0o644)
}

// writer writes a scenario's tables side by side.
type writer struct {
	city  *City
	group errgroup.Group
}

type rowWriter func(cells ...string)

func (w *writer) start(dir string, l layout, rows func(rowWriter)) {
	w.group.Go(func() error {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		file, err := os.Create(filepath.Join(dir, l.name))
		if err != nil {
			return err
		}
		out := csv.NewWriter(bufio.NewWriterSize(file, 1<<20))
		row := func(cells ...string) { _ = out.Write(cells) } // out.Error reports a failure
		var headings []string
		for _, column := range l.columns {
			headings = append(headings, column.Names[0])
		}
		row(headings...)
		rows(row)
		out.Flush()
		return errors.Join(out.Error(), file.Close())
	})
}

func (w *writer) writeMap(dir string) {
	c := w.city
	w.start(dir, nodesTable, func(row rowWriter) {
		for _, n := range c.Nodes {
			row(n.Name, decimal(n.Lon), decimal(n.Lat))
		}
	})
	w.start(dir, roadsTable, func(row rowWriter) {
		for _, r := range c.Roads {
			row(c.Nodes[r.From].Name, c.Nodes[r.To].Name, decimal(r.LengthM), decimal(r.SpeedKmh))
		}
	})
	w.start(dir, layout{apsTable.name, c.apColumns()}, c.apRows)
	w.start(dir, titlesTable, func(row rowWriter) {
		for _, t := range c.Titles {
			row(t.Name, whole(t.Chunks), decimal(t.Forecast), string(t.Status), oneIf(t.Recent))
		}
	})
}

// apColumns leaves out the last ones, as far as no row needs them.
func (c *City) apColumns() []table.Column {
	all := apsTable.columns
	switch {
	case slices.ContainsFunc(c.APs, func(ap AP) bool { return ap.OwnUplink || ap.Unreachable }):
		return all
	case slices.ContainsFunc(c.APs, func(ap AP) bool { return ap.MadeUpDistrict }):
		return all[:len(all)-2]
	}
	return all[:len(all)-3]
}

func (c *City) apRows(row rowWriter) {
	columns := len(c.apColumns())
	for _, ap := range c.APs {
		cells := []string{
			ap.Name, decimal(ap.Lon), decimal(ap.Lat), c.Districts[ap.District],
			override(ap.OwnStorage, ap.StorageGB, c.StorageGB), override(ap.OwnBackhaul, ap.BackhaulMbps, c.BackhaulMbps), oneIf(ap.MadeUpDistrict),
			override(ap.OwnUplink, ap.UplinkMbps, 0), cmp.Or(oneIf(!ap.Unreachable), "0"),
		}
		row(cells[:columns]...)
	}
}

// WriteAPs writes the city's access points to a file laid out like aps.csv, and replaces any that is there.
func WriteAPs(path string, city *City) error {
	w := &writer{city: city}
	w.start(filepath.Dir(path), layout{filepath.Base(path), city.apColumns()}, city.apRows)
	return w.group.Wait()
}

func (w *writer) writePeriod(dir string, p *Period) {
	w.writePaths(dir, p)
	w.start(dir, vehiclesTable, func(row rowWriter) {
		for _, v := range p.Vehicles {
			known := "0"
			if v.RouteKnown {
				known = "1"
			}
			row(v.Name, known, v.Line, v.Aboard)
		}
	})
	w.start(dir, contactsTable, func(row rowWriter) {
		for _, v := range p.Vehicles {
			for _, c := range v.Contacts {
				row(v.Name, w.city.APs[c.AP].Name, decimal32(c.Enter), decimal32(c.Leave), share(c.Signal()), share(c.Cellular()))
			}
		}
	})
	views := viewsTable
	if !p.HasSeats() {
		views.columns = views.columns[:len(views.columns)-1]
	}
	w.start(dir, views, func(row rowWriter) {
		for _, v := range p.Views {
			cells := [...]string{v.Name, p.Vehicles[v.Vehicle].Name, decimal(v.Start), w.city.Titles[v.Title].Name, whole(v.First), whole(v.Chunks), whole(v.Seat + 1)}
			row(cells[:len(views.columns)]...)
		}
	})
}

func (w *writer) writeEvents(dir string, events []Event) {
	w.start(dir, eventsTable, func(row rowWriter) {
		for _, e := range events {
			var target, value string
			switch e.Kind {
			case APDown, APUp, APWiped:
				target = w.city.APs[e.Target].Name
			case Backhaul, Corrupt:
				target, value = w.city.APs[e.Target].Name, decimal(e.Value)
			case OriginDown, OriginUp:
				target = whole(e.Target)
			case Republish:
				target = w.city.Titles[e.Target].Name
			case Release:
			}
			row(decimal(e.At), string(e.Kind), target, value)
		}
	})
}

func decimal(value float64) string   { return strconv.FormatFloat(value, 'f', -1, 64) }
func decimal32(value float32) string { return strconv.FormatFloat(float64(value), 'f', -1, 32) }
func whole(value int32) string       { return strconv.Itoa(int(value)) }

// override leaves a cell empty where city.json already gives its value, so that editing city.json takes effect.
func oneIf(set bool) string {
	if set {
		return "1"
	}
	return ""
}

func override(isOwn bool, value, usual float64) string {
	if value == usual && !isOwn {
		return ""
	}
	text := decimal(value)
	if numeral.Check(text) != nil { // An import would not know 2.048 from two thousand.
		return text + "0"
	}
	return text
}

// share leaves the cell of a full link empty, and rounds away what storing a share as its fade adds.
func share(value float64) string {
	const steps = 1e6
	return override(false, math.Round(value*steps)/steps, 1)
}
