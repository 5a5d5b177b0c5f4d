package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
)

const (
	// rowsOnPage keeps a page far within a value of etcd, whatever the names are.
	rowsOnPage = 1000
	// mostOfName is four tablets for each of the reference city's vehicles. mostTablets leaves room for other
	// credentials beside one that has so many.
	mostOfName, mostTablets = 240_000, 300_000
	// savedTo is how fine a last contact is saved. A fleet in which nothing else changes is saved that seldom.
	savedTo = 10 * time.Minute
)

// lastSeen is all that is kept of a device.
type lastSeen struct {
	Sighting sighting `cbor:"1,keyasint"`
	// At is in Unix seconds.
	At int64 `cbor:"2,keyasint"`
}

type deviceKey struct {
	kind          trust.Role
	name, vehicle string
}

func (s *sighting) key() deviceKey { return deviceKey{s.Kind, s.Name, s.Vehicle} }

// credential leaves out the vehicle.
func (k deviceKey) credential() deviceKey { return deviceKey{kind: k.kind, name: k.name} }

// register has each device's last contact, in pages that are saved one at a time. A new row goes on the first page
// with room, so many first contacts take few writes. It is safe for concurrent use.
type register struct {
	// longSilence is one whose end is as pressing to save as a first contact.
	longSilence time.Duration

	mu     sync.Mutex
	pages  []*registerPage
	pageOf map[deviceKey]*registerPage
	// rowsOf counts the rows of each credential, and unlisted the contacts for which there was no room.
	rowsOf   map[deviceKey]int
	unlisted int
	// turns has, for each urgency, the page that was last given out to be saved.
	turns [pagePressing + 1]int
}

// An urgency says how soon a page is to be saved.
type urgency int

const (
	pageSaved urgency = iota
	pageInTurn
	// pagePressing is for one without which the next leader would give a device another state.
	pagePressing
)

type registerPage struct {
	rows    map[deviceKey]lastSeen
	urgency urgency
}

func (p *registerPage) changed(u urgency) { p.urgency = max(p.urgency, u) }

// page needs r.mu, as the next three do.
func (r *register) page(number int) *registerPage {
	for len(r.pages) <= number {
		r.pages = append(r.pages, &registerPage{rows: map[deviceKey]lastSeen{}})
	}
	return r.pages[number]
}

func (r *register) pageWithRoom() *registerPage {
	number := 0
	for len(r.page(number).rows) >= rowsOnPage {
		number++
	}
	return r.page(number)
}

func (r *register) add(page *registerPage, row lastSeen) {
	if r.pageOf == nil {
		r.pageOf, r.rowsOf = map[deviceKey]*registerPage{}, map[deviceKey]int{}
	}
	key := row.Sighting.key()
	page.rows[key], r.pageOf[key] = row, page
	r.rowsOf[key.credential()]++
}

// put adds a device's row, or replaces it.
func (r *register) put(row lastSeen) {
	key := row.Sighting.key()
	page := r.pageOf[key]
	switch {
	case page != nil:
		if last, next := page.rows[key].Sighting, &row.Sighting; next.Group == "" && !next.NoGroup && next.Version == last.Version {
			next.Group, next.NoGroup = last.Group, last.NoGroup
		}
		page.changed(r.urgencyOf(page.rows[key], row))
		page.rows[key] = row
	case key.kind == trust.RoleTablet && (len(r.pageOf) >= mostTablets || r.rowsOf[key.credential()] >= mostOfName):
		r.unlisted++
	default:
		page = r.pageWithRoom()
		page.changed(pagePressing)
		r.add(page, row)
	}
}

func (r *register) urgencyOf(last, next lastSeen) urgency {
	from, to := time.Unix(last.At, 0), time.Unix(next.At, 0)
	switch {
	case to.Sub(from) > r.longSilence:
		return pagePressing
	case last.Sighting != next.Sighting || !from.Truncate(savedTo).Equal(to.Truncate(savedTo)):
		return pageInTurn
	}
	return pageSaved
}

func (r *register) hear(at time.Time, sightings []datedSighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range sightings {
		row := lastSeen{Sighting: s.sighting, At: at.Unix() - int64(s.AgeSeconds)}
		if !r.hasLater(row, at) {
			r.put(row)
		}
	}
}

// hasLater reports whether a later contact has overtaken one that waited. A date in the future is from a clock
// that has been set back since, and doesn't count. It needs r.mu.
func (r *register) hasLater(row lastSeen, present time.Time) bool {
	key := row.Sighting.key()
	page := r.pageOf[key]
	return page != nil && row.At < page.rows[key].At && page.rows[key].At <= present.Unix()
}

// recall adds saved pages, and the rows of the release before, which had other pages. Call it before any page is saved.
func (r *register) recall(saved map[int][]lastSeen, former []lastSeen) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := r.pages
	r.pages, r.pageOf = nil, nil
	for number, rows := range saved {
		for _, row := range rows {
			if r.pageOf[row.Sighting.key()] == nil {
				r.add(r.page(number), row)
			} else { // It was forgotten and came back, and only one of its two pages was saved.
				former = append(former, row)
				r.page(number).changed(pageInTurn)
			}
		}
	}
	for _, row := range former {
		key := row.Sighting.key()
		if page := r.pageOf[key]; page == nil || page.rows[key].At < row.At {
			r.put(row)
		}
	}
	for _, page := range heard {
		for _, row := range page.rows {
			r.put(row)
		}
	}
}

// size gives the number of pages.
func (r *register) size() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.pages)
}

// takeUnsaved gives the next page that has at least some urgency, which then counts as saved.
func (r *register) takeUnsaved(least urgency) (number int, rows []lastSeen, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range r.pages {
		number = (r.turns[least] + 1) % len(r.pages)
		r.turns[least] = number
		page := r.pages[number]
		if page.urgency >= least {
			page.urgency = pageSaved
			return number, slices.Collect(maps.Values(page.rows)), true
		}
	}
	return 0, nil, false
}

// takeUnlisted gives the contacts that have found no room since the last call.
func (r *register) takeUnlisted() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, r.unlisted = r.unlisted, 0
	return n
}

// eachRow holds the lock for one page at a time, since summaries wait for it.
func (r *register) eachRow(visit func(*registerPage, deviceKey, lastSeen)) {
	for number := range r.size() {
		r.mu.Lock()
		for key, row := range r.pages[number].rows {
			visit(r.pages[number], key, row)
		}
		r.mu.Unlock()
	}
}

// sift gives the rows that keep accepts, and forgets the others. It tells keep the latest contact under a row's name.
func (r *register) sift(keep func(row *lastSeen, latest int64) bool) (kept []lastSeen) {
	latest := map[deviceKey]int64{}
	r.eachRow(func(_ *registerPage, key deviceKey, row lastSeen) {
		latest[key.credential()] = max(latest[key.credential()], row.At)
	})
	r.eachRow(func(page *registerPage, key deviceKey, row lastSeen) {
		if keep(&row, latest[key.credential()]) {
			kept = append(kept, row)
			return
		}
		delete(page.rows, key)
		delete(r.pageOf, key)
		page.changed(pageInTurn)
		r.rowsOf[key.credential()]--
		if r.rowsOf[key.credential()] == 0 {
			delete(r.rowsOf, key.credential())
		}
	})
	return kept
}
