package fleet

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
	origincatalogue "velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/viewing"
	"velmora.example/roadside.git/internal/wire"
)

// notesPerViewingSave spaces the saves of viewing time, which write some 4 MB in a city. Tablets keep
// what is not yet saved, so a longer time loses nothing.
const notesPerViewingSave = 8

// viewingTime is the leader's ledger. Take its lock after term.writing, and before term.mu.
type viewingTime struct {
	mu sync.Mutex
	// ledger is nil until it is first needed.
	ledger *viewing.Ledger
}

// serveClaim takes a tablet's claim, from itself or from an access point.
func (n *node) serveClaim(w http.ResponseWriter, r *http.Request) error {
	t := n.leading()
	if t != nil {
		return wire.Endpoint(wire.CBOR, viewing.MaxClaimBytes, t.takeClaim)(w, r)
	}
	caller, _ := trust.Peer(r.TLS)
	if caller.Role == trust.RoleOrigin { // It has been passed on once.
		return errNoLeader
	}
	return n.forward(w, r)
}

func (t *term) takeClaim(r *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
	err := claim.Check()
	if err != nil {
		return viewing.Receipt{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	sender := origincatalogue.ActorOf(origin.Acting(r).Context()).Who
	err = t.findSaves()
	if err != nil {
		return viewing.Receipt{}, err
	}
	var receipt viewing.Receipt
	err = t.withLedger(func(l *viewing.Ledger) (err error) {
		receipt, err = l.Take(time.Now(), sender, &claim)
		return err
	})
	if err != nil {
		return receipt, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	receipt.Signature = t.node.host.Authority.Sign(trust.DomainViewing, receipt.Message(claim.Meter)).Signature
	return receipt, nil
}

func (t *term) withLedger(use func(*viewing.Ledger) error) error {
	v := &t.viewing
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ledger == nil {
		marks, err := getOrDoWithout[viewing.Marks](t, t.currentSettings().Meters)
		if err != nil {
			return err
		}
		v.ledger = viewing.NewLedger(marks)
	}
	return use(v.ledger)
}

func (t *term) currentSettings() settings {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.settings
}

// saveViewing adds what has been counted to the months' totals. One write names those and the meters' marks.
func (t *term) saveViewing() error {
	err := t.findSaves()
	if err != nil {
		return err
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	var batch *viewing.Batch
	err = t.withLedger(func(l *viewing.Ledger) error {
		batch = l.Batch(time.Now())
		return nil
	})
	if batch == nil {
		return err
	}
	err = t.storeViewing(batch)
	t.viewing.mu.Lock()
	defer t.viewing.mu.Unlock()
	if err != nil { // A write that may yet have happened has ended the term, and this ledger with it.
		t.viewing.ledger.Unsaved(batch)
		return err
	}
	t.viewing.ledger.Saved(batch)
	return nil
}

func (t *term) storeViewing(batch *viewing.Batch) (err error) {
	settings := t.currentSettings()
	months := map[string]title.Hash{}
	maps.Copy(months, settings.Viewing)
	for month, added := range batch.Months {
		before, err := t.getMonth(months[month])
		if blob.Lost(err) { // It is set aside, and not forgotten: its disk may yet be put back.
			months[month+" "+months[month].String()] = months[month]
		} else if err != nil {
			return err
		}
		months[month], err = putValue(t, keyViewingBlobs, before.Plus(added))
		if err != nil {
			return err
		}
	}
	settings.Viewing = months
	settings.Meters, err = t.putMarks(batch, months)
	if err != nil {
		return err
	}
	return t.saveSettings(settings)
}

// pathSaveViewing has the leader save what it has counted.
const pathSaveViewing = "/peer/v1/viewing/save"

// saveForBackup has the leader, wherever it is, save the viewing time that tablets have sent. They let go of it
// at the next save, so a backup that lacked it would be the end of it.
func (n *node) saveForBackup(ctx context.Context) error {
	if t := n.leading(); t != nil {
		return t.saveViewing()
	}
	ctx, leader, stop, err := n.towardLeader(ctx)
	if err != nil {
		return err
	}
	defer stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, leader+pathSaveViewing, nil)
	if err != nil {
		return err
	}
	answer, err := n.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(answer, maxSummaryBytes, nil)
}

func (n *node) serveSaveViewing(http.ResponseWriter, *http.Request) error {
	t := n.leading()
	if t == nil {
		return errNoLeader
	}
	return t.saveViewing()
}

// listViewing saves first, so that no later answer has less.
func (t *term) listViewing(r *http.Request) ([]fleetapi.Viewing, error) {
	wanted := r.URL.Query().Get("month")
	err := viewing.CheckMonth(wanted)
	if wanted != "" && err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = t.saveViewing()
	if err != nil {
		return nil, err
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	parts := map[string][]title.Hash{}
	for key, digest := range t.currentSettings().Viewing {
		month, _, _ := strings.Cut(key, " ")
		if wanted == "" || month == wanted {
			parts[month] = append(parts[month], digest)
		}
	}
	rows := []fleetapi.Viewing{}
	for _, month := range slices.Sorted(maps.Keys(parts)) {
		seconds, incomplete, err := t.totalsOf(parts[month])
		if err != nil {
			return nil, err
		}
		if incomplete && len(seconds) == 0 {
			rows = append(rows, fleetapi.Viewing{Month: month, Incomplete: true})
		}
		for _, name := range slices.Sorted(maps.Keys(seconds)) {
			rows = append(rows, fleetapi.Viewing{Month: month, Title: name, Seconds: seconds[name], Incomplete: incomplete})
		}
	}
	return rows, nil
}

// totalsOf adds up a month's parts, and says whether any is lost. It has several only if one was, at a save.
func (t *term) totalsOf(parts []title.Hash) (totals viewing.Seconds, incomplete bool, err error) {
	for _, digest := range parts {
		seconds, err := t.getMonth(digest)
		if err != nil && !blob.Lost(err) {
			return nil, false, err
		}
		totals, incomplete = totals.Plus(seconds), incomplete || err != nil
	}
	return totals, incomplete, nil
}
