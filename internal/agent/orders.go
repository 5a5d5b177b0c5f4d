package agent

import (
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/placement"
)

// intake is the newest order, while it waits for its track tables. Only the listening goroutine uses it.
type intake struct {
	order  *holder.Order
	tables []*placement.Table
}

// take passes an order on once its tables are here, and otherwise asks for the next of them. An
// order that fails is dropped: the origin sends it again until the report shows it.
func (a *Agent) take(news *fleetapi.News) error {
	if news.Order == nil && news.Table == nil {
		return nil
	}
	want, err := a.intake.add(a.config, news)
	if want == (placement.Digest{}) {
		a.intake = intake{}
	}
	// The leader waits for both: the request for a table, and the answer to its question.
	if want != (placement.Digest{}) || news.Order != nil && news.Order.Ask {
		defer a.Changed()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.want = want
	return err
}

func (in *intake) add(config Config, news *fleetapi.News) (want placement.Digest, err error) {
	if order := news.Order; order != nil {
		if in.order = order; !order.Record.Number.IsZero() {
			if err := fleetapi.VerifyRecord(config.Bundle, &order.Record); err != nil {
				return want, err
			}
		}
	}
	if in.order == nil {
		return want, nil
	}
	if news.Table != nil {
		table, err := config.OpenTable(news.Table)
		if err != nil {
			return want, err
		}
		in.tables = append(in.tables, table)
	}
	for _, digest := range config.Station.Lacks(in.order) {
		if !slices.ContainsFunc(in.tables, func(t *placement.Table) bool { return t.Digest() == digest }) {
			return digest, nil
		}
	}
	return want, config.Station.Order(in.order, in.tables...)
}

// OpenTable decodes a track table as the origin sends it, and gives a lean one.
func OpenTable(packed []byte) (*placement.Table, error) {
	var opened openedTable
	err := fleetapi.Unpack(packed, &opened)
	if err == nil && opened.table == nil {
		err = errors.New("the origin sent something else for a track table")
	}
	return opened.table, err
}

// openedTable is decoded straight from the unpacked bytes, where a []byte would be a further copy.
type openedTable struct{ table *placement.Table }

func (o *openedTable) UnmarshalBinary(encoded []byte) (err error) {
	o.table, err = placement.DecodeLeanTable(encoded)
	return err
}
