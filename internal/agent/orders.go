package agent

import (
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

// OpenTable decodes a track table as the origin sends it.
func OpenTable(packed []byte) (*placement.Table, error) {
	var encoded []byte
	if err := fleetapi.Unpack(packed, &encoded); err != nil {
		return nil, err
	}
	table, err := placement.DecodeTable(encoded)
	if err != nil {
		return nil, err
	}
	table.Deflated() // The holder would else wait for this under its lock.
	return table, nil
}
