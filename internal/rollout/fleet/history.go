package fleet

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/keep/origin"
)

// DefaultHistoryDays is a quarter of a year.
const DefaultHistoryDays = 90

const (
	// historyFolder is within a node's.
	historyFolder = "history"
	// Voters list their files at pathHistory, and give or take each at pathHistoryFile and its name.
	pathHistory, pathHistoryFile = "/peer/v1/history", "/peer/v1/history/"
	// maxGivenBytes is several times a city's hour.
	maxListingBytes, maxGivenBytes = 16 << 20, 64 << 20
	// batchWait is how long a question waits for the last batch to be written, and questionWait for all.
	batchWait, questionWait = 2 * time.Second, 25 * time.Second
	// A question that ends within lateSeconds has the leader write its batch first, unless that is under freshSeconds old.
	lateSeconds, freshSeconds = 3600, 1
)

func (n *node) newBook() *logbook.Book {
	config := logbook.Config{
		Dir: filepath.Join(n.host.Dir, historyFolder), Keep: time.Duration(max(n.HistoryDays, 0)) * 24 * time.Hour, Now: n.Clock,
		Name: n.host.Self.Name, Leads: func() bool { return n.leading() != nil }, Log: n.host.Log,
	}
	for _, other := range n.host.Peers {
		if other != n.host.Self {
			config.Peers = append(config.Peers, historyPeer{n.host, other.Name})
		}
	}
	return logbook.New(config)
}

// historyPeer implements logbook.Peer.
type historyPeer struct {
	host *origin.Host
	name string
}

func (p historyPeer) Name() string { return p.name }

func (p historyPeer) get(ctx context.Context, path string, most int64, out any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.host.URLOf(p.name)+path, nil)
	if err != nil {
		return err
	}
	answer, err := p.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(answer, most, out)
}

func (p historyPeer) List(ctx context.Context) (listing logbook.Listing, err error) {
	err = p.get(ctx, pathHistory, maxListingBytes, &listing)
	return listing, err
}

func (p historyPeer) Fetch(ctx context.Context, name string, most int64) (data []byte, err error) {
	err = p.get(ctx, pathHistoryFile+name, most, &data)
	return data, err
}

func (p historyPeer) Give(ctx context.Context, name string, data []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, p.host.URLOf(p.name)+pathHistoryFile+name, bytes.NewReader(data))
	if err != nil {
		return err
	}
	answer, err := p.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(answer, maxListingBytes, nil)
}

func (n *node) takeHistory(r *http.Request) (done, error) {
	data, err := wire.ReadAll(r.Body, r.ContentLength, maxGivenBytes)
	if err == nil {
		err = n.book.Give(r.Context(), r.PathValue("name"), data)
	}
	return done{}, historyFailure(err)
}

func (n *node) listHistory(*http.Request) (logbook.Listing, error) { return n.book.List(), nil }

func (n *node) giveHistory(r *http.Request) ([]byte, error) {
	data, err := n.book.Fetch(r.Context(), r.PathValue("name"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, wire.Errorf(http.StatusNotFound, "the history has no such file")
	}
	return data, err
}

// recallOutages tells the board what earlier leaders saw, so that a report from a tunnel still gets its cause.
func (t *term) recallOutages() {
	ctx, cancel := context.WithTimeout(t.ctx, questionWait)
	defer cancel()
	select {
	case <-t.node.book.Gathered():
	case <-ctx.Done():
	}
	at := t.node.Clock()
	lately := fleetapi.Period{From: at.Add(-lateSeconds * time.Second), To: at}
	outages, _ := t.node.book.Outages(ctx, fleetapi.Search{Period: lately}) // Without them, more causes are unknown.
	sites, p := t.currentRoster(), t.passengers
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recorder.recall(&outages, sites)
}

// recordedUntil gives the time up to which the book should have all, having the batch written if a question needs it.
func (t *term) recordedUntil(ctx context.Context, wanted time.Time) time.Time {
	sites, p := t.currentRoster(), t.passengers
	p.mu.Lock()
	r, at := p.recorder, p.turns.tell(p.board, nil)
	if at-r.began >= freshSeconds && (wanted.IsZero() || wanted.After(r.offset.timeOf(at-lateSeconds))) {
		r.tick(at, sites)
		r.cut(at, sites)
	}
	until, written := r.batch.From(), r.written
	p.mu.Unlock()
	select {
	case <-written:
	case <-time.After(batchWait):
	case <-ctx.Done():
	}
	return until
}

// fromHistory serves one kind of question, whose period ends on a whole unit.
func fromHistory[Row any](unit time.Duration, ask func(*logbook.Book, context.Context, fleetapi.Search) (fleetapi.History[Row], error)) func(*term) http.Handler {
	return func(t *term) http.Handler {
		return longQuery(t, func(r *http.Request) (answer fleetapi.History[Row], err error) {
			s, err := searchIn(r.URL.Query())
			if err != nil {
				return answer, wire.Errorf(http.StatusBadRequest, "%v", err)
			}
			ctx, cancel := context.WithTimeout(r.Context(), questionWait)
			defer cancel()
			until := t.recordedUntil(ctx, s.To)
			if s.From.After(until.Add(time.Minute)) {
				return answer, wire.Errorf(http.StatusBadRequest, "the period has yet to begin, since it is now %s: check the date and the zone", until.Format(time.RFC3339))
			}
			if s.From.After(until) {
				until = s.From // The answer is empty.
			}
			s.To = endOfPeriod(s.Period, until, unit)
			answer, err = ask(t.node.book, ctx, s)
			return answer, historyFailure(err)
		})
	}
}

// endOfPeriod rounds down to a whole unit, as the book does with the start, so that adjoining periods share nothing. It leaves
// at least one unit, and all of the last to a period that ends at the present.
func endOfPeriod(asked fleetapi.Period, until time.Time, unit time.Duration) time.Time {
	end := asked.To.Truncate(unit)
	if !end.After(asked.From) {
		end = asked.From.Truncate(unit).Add(unit)
	}
	// A caller's "now" has passed by the time that it is read. A boundary between periods is a whole minute.
	isNow := unit > time.Minute && until.Sub(asked.To) < time.Minute && !asked.To.Truncate(time.Minute).Equal(asked.To)
	if asked.To.IsZero() || asked.To.After(until) || end.After(until) || isNow {
		return until
	}
	return end
}

func historyFailure(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, logbook.ErrTooMany):
		return wire.Errorf(http.StatusRequestEntityTooLarge, "%v", err)
	case errors.Is(err, logbook.ErrOff):
		return wire.Errorf(http.StatusNotFound, "%v", err)
	}
	return wire.Errorf(http.StatusInternalServerError, "the history can't be read just now: %v", err)
}

func searchIn(values url.Values) (s fleetapi.Search, err error) {
	s = fleetapi.Search{Line: values.Get("line"), Vehicle: values.Get("vehicle"), Site: values.Get("site"), Rank: values.Get("rank")}
	for name, into := range map[string]*time.Time{"from": &s.From, "to": &s.To} {
		if values.Has(name) && (into.UnmarshalText([]byte(values.Get(name))) != nil || into.Year() < 1970) {
			return s, errors.New(name + " is a time with its zone, such as 2030-01-07T18:10:00Z")
		}
	}
	if values.Has("hourly") {
		s.Hourly, err = strconv.ParseBool(values.Get("hourly"))
	}
	if err != nil {
		return s, errors.New("hourly is true or false")
	}
	if values.Has("limit") {
		s.Limit, err = strconv.Atoi(values.Get("limit"))
	}
	switch {
	case err != nil || s.Limit < 0:
		return s, errors.New("limit is a number of rows")
	case !s.To.IsZero() && !s.From.Before(s.To):
		return s, errors.New("the period must begin before it ends")
	case !fleetapi.RankSites(nil, s.Rank):
		return s, errors.New("sites are ranked by " + fleetapi.SiteRankNames())
	}
	return s, nil
}
