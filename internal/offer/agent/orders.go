package agent

import (
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/placement"
)

// take passes an order on once its tables are here, and otherwise asks for the next of them. An
// order that fails is dropped: the origin sends it again until the report shows it.
func (a *Agent) take(news *fleetapi.News) error {
	if news.Order == nil && news.Table == nil {
		return nil
	}
	want, err := a.advance(news)
	if want == nil {
		a.waiting = nil
	}
	// The leader waits for both: the request for a table, and the answer to its question.
	if want != nil || news.Order != nil && news.Order.Ask {
		defer a.Changed()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.want = want
	return err
}

// advance asks for the table that the waiting order still lacks, if there is one.
func (a *Agent) advance(news *fleetapi.News) (want *tableRequest, err error) {
	if news.Order != nil && !news.Order.Record.Number.IsZero() {
		err = fleetapi.VerifyRecord(a.config.Bundle, &news.Order.Record)
	}
	if err == nil && news.Table != nil {
		a.addTable(news.Table)
		news.Table = nil // Its memory is free for the lists.
	}
	if news.Order != nil {
		a.waiting = news.Order
	}
	if err != nil || a.waiting == nil {
		return want, err
	}
	var tables []*placement.TableFile
	var found []placement.Digest
	for _, digest := range a.config.Station.Lacks(a.waiting) {
		table := a.tables.find(digest)
		if table == nil {
			return a.tables.request(digest, append(found, a.config.Station.Tables()...)), nil
		}
		listing := pause.Background{Needed: a.config.Busy}
		tables, found = append(tables, table.Yielding(listing.Yield)), append(found, digest)
	}
	err = a.config.Station.Order(a.waiting, tables...)
	if errors.Is(err, placement.ErrUnreadable) {
		a.tables.doubt()
	}
	if err == nil {
		a.tables.keepOnly(a.config.Station.Tables())
	}
	return want, err
}

// addTable leaves one that fails to be asked for again.
func (a *Agent) addTable(packed []byte) {
	err := a.tables.add(packed)
	if err != nil {
		a.config.Log.Warn("track table not taken", "error", err)
	}
}

// KeptTable gives a track table, or nil if it is not at hand.
func (a *Agent) KeptTable(digest placement.Digest) *placement.TableFile { return a.tables.find(digest) }

// Table gives a track table. One that is lost, or came before the tables were kept, is asked for: call again later.
func (a *Agent) Table(digest placement.Digest) (*placement.TableFile, error) {
	table := a.tables.find(digest)
	if table != nil {
		return table, nil
	}
	request := a.tables.request(digest, nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.missed = request
	a.Changed()
	return nil, fmt.Errorf("track table %s has yet to come", digest)
}
