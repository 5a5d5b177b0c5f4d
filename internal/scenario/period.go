package scenario

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// periodReader builds a Period. Vehicles are numbered as vehicles.csv, contacts.csv and views.csv first name them.
type periodReader struct {
	Period
	city     *City
	dir      string
	vehicles names
}

func (c *City) loadPeriod(dir string) (Period, error) {
	reader := periodReader{city: c, dir: dir, vehicles: names{}}
	for _, step := range []func() error{reader.readVehicles, reader.readContacts, reader.orderContacts, reader.readViews} {
		if err := step(); err != nil {
			return Period{}, err
		}
	}
	return reader.Period, nil
}

func (p *periodReader) vehicle(name string) int32 {
	index, first := p.vehicles.intern(name)
	if first {
		p.Vehicles = append(p.Vehicles, Vehicle{Name: strings.Clone(name)})
	}
	return index
}

func (p *periodReader) readVehicles() error {
	if filepath.Base(p.dir) == historyDir && len(vehiclesTable.paths(p.dir)) == 0 {
		return nil
	}
	return vehiclesTable.read(p.dir, func(row *table.Row) {
		p.Vehicles = append(p.Vehicles, Vehicle{Name: p.vehicles.declare(row), RouteKnown: row.Bool(1), Line: row.Label(2), Aboard: row.TextOr(3, "")})
	})
}

// readContacts reads the largest table by far. A vehicle's rows usually come together, so each
// block is read into runs, and only a run needs its vehicle looked up.
func (p *periodReader) readContacts() error {
	path, err := contactsTable.path(p.dir)
	if err != nil {
		return err
	}
	aps := p.city.apNames()
	parse := func(row *table.Row, runs *[]Vehicle) {
		if name := row.Text(0); len(*runs) == 0 || name != (*runs)[len(*runs)-1].Name {
			*runs = append(*runs, Vehicle{Name: name})
		}
		contact := Contact{AP: aps.find(row, 1, apsTable), Enter: float32(seconds(row, 2)), Leave: float32(seconds(row, 3))}
		contact.Fade = float32(1 - row.FloatOr(4, 0, 1, 1))
		contact.CellularFade = float32(1 - row.FloatOr(5, 0, 1, 1))
		if contact.Leave < contact.Enter {
			row.Fail(3, "is before enter_s")
		}
		run := &(*runs)[len(*runs)-1]
		run.Contacts = append(run.Contacts, contact)
	}
	return table.ReadLargeFile(path, contactsTable.columns, parse, func(runs []Vehicle) {
		for _, run := range runs {
			v := p.vehicle(run.Name)
			p.Vehicles[v].Contacts = append(p.Vehicles[v].Contacts, run.Contacts...)
		}
	})
}

func (p *periodReader) orderContacts() error {
	for v := range p.Vehicles {
		contacts := p.Vehicles[v].Contacts
		slices.SortFunc(contacts, compareContacts)
		for i := 1; i < len(contacts); i++ {
			if before, after := contacts[i-1], contacts[i]; after.Enter < before.Leave {
				return fmt.Errorf("%s: vehicle %q enters %q at %v s, but is in range of %q until %v s: contacts must not overlap",
					filepath.Join(p.dir, contactsTable.name), p.Vehicles[v].Name,
					p.city.APs[after.AP].Name, after.Enter, p.city.APs[before.AP].Name, before.Leave)
			}
		}
	}
	return nil
}

// compareContacts orders a vehicle's contacts by time.
func compareContacts(a, b Contact) int {
	if a.Enter != b.Enter {
		return cmp.Compare(a.Enter, b.Enter)
	}
	return cmp.Or(cmp.Compare(a.Leave, b.Leave), cmp.Compare(a.AP, b.AP))
}

func (p *periodReader) readViews() error {
	titles, index, seats := p.city.titleNames(), names{}, names{}
	err := viewsTable.read(p.dir, func(row *table.Row) {
		view := View{
			Name: index.declare(row), Vehicle: p.vehicle(row.Text(1)), Start: seconds(row, 2),
			Title: titles.find(row, 3, titlesTable), First: row.Int(4, 0, maxChunks), Chunks: row.Int(5, 0, maxChunks),
		}
		view.Seat, _ = seats.intern(row.TextOr(6, ""))
		if title := p.city.Titles[view.Title]; view.First >= title.Chunks || view.First+view.Chunks > title.Chunks {
			row.Fail(5, "from first_chunk %d goes past the end of %q, which has %d chunks", view.First, title.Name, title.Chunks)
		}
		p.Views = append(p.Views, view)
	})
	SortViews(p.Views)
	p.numberSeats()
	if err != nil || filepath.Base(p.dir) == historyDir {
		return err
	}
	return p.checkViewsApart()
}

// checkViewsApart holds a seat to one view at a time. A view's last chunk may have been played only in part.
func (p *periodReader) checkViewsApart() error {
	for i, next := range p.Cuts() {
		view := &p.Views[i]
		if next < view.Start+float64(view.Chunks-1)*p.city.ChunkS {
			return fmt.Errorf("%s: a view starts at %v s, while its seat of vehicle %q still plays view %q: a seat's views must not overlap, so name each passenger's in the column seat",
				filepath.Join(p.dir, viewsTable.name), next, p.Vehicles[view.Vehicle].Name, view.Name)
		}
	}
	return nil
}

// SortViews puts views in order of their start, and those that start together in order of their names.
func SortViews(views []View) {
	slices.SortFunc(views, func(a, b View) int { return cmp.Or(cmp.Compare(a.Start, b.Start), strings.Compare(a.Name, b.Name)) })
}
