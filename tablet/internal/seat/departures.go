package seat

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

// departuresFile is beside the passengers' folder. It has nothing that any of them did.
const departuresFile = "seats.left"

// A departure begins a new history for a key, as clearing does. A fixed screen keeps its key, and the film that still
// plays on it would otherwise leave a bookmark for the next passenger.
type departure struct {
	Key     title.Hash `cbor:"1,keyasint"`
	History string     `cbor:"2,keyasint"`
	// Request is the hash of the ID that the request gave itself.
	Request title.Hash `cbor:"3,keyasint"`
	// Before is later than when each seat that it ended was taken, and earlier than the key's next. So a start doesn't take
	// up a seat that the disk would not delete. It is in milliseconds since 1970.
	Before int64 `cbor:"4,keyasint,omitempty"`
}

// departures are those of the last seats that were given up by a request.
type departures struct {
	// saving comes before the lock of the Seats, which guards latest. That is oldest first.
	saving sync.Mutex
	latest []departure
}

// noteDeparture needs the lock.
func (all *Seats) noteDeparture(key title.Hash, request string) {
	all.lastTaken = time.UnixMilli(max(all.lastTaken.UnixMilli(), 0) + 1)
	d, left := &all.departures, departure{key, rand.Text(), keyOf(request), all.lastTaken.UnixMilli()}
	d.latest = append(slices.DeleteFunc(d.latest, func(old departure) bool { return old.Key == key }), left)
	d.latest = d.latest[max(len(d.latest)-2*MostKept, 0):]
}

// haveEnded reports a seat that was given up.
func (d *departures) haveEnded(s *Seat) bool { return s.taken.UnixMilli() < d.of(s.key).Before }

// historyOf is empty for a key that has not left.
func (d *departures) historyOf(key title.Hash) string { return d.of(key).History }

func (d *departures) of(key title.Hash) departure {
	at := slices.IndexFunc(d.latest, func(old departure) bool { return old.Key == key })
	if at < 0 {
		return departure{}
	}
	return d.latest[at]
}

func (all *Seats) recallDepartures() error {
	var left []departure
	err := all.Own.files.recall(departuresFile, &left, "a film that has played since before its seat was forgotten may get a bookmark")
	if err != nil {
		return fmt.Errorf("it is not known which seats were forgotten: %w", err)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.departures.latest = left
	for _, d := range left {
		all.lastTaken = time.UnixMilli(max(all.lastTaken.UnixMilli(), d.Before))
	}
	return nil
}

func (all *Seats) saveDepartures() error {
	all.departures.saving.Lock()
	defer all.departures.saving.Unlock()
	all.mu.Lock()
	latest := slices.Clone(all.departures.latest)
	all.mu.Unlock()
	return all.cfg.Spool.Keep(departuresFile, latest)
}
