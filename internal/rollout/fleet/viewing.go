package fleet

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
)

// notesPerViewingSave spaces the saves of viewing time, which write some 4 MB in a city. Tablets keep
// what is not yet saved, so a longer time loses nothing.
const notesPerViewingSave = 8

// viewingTime is the leader's ledger, of cellular too. Take its lock after archive.writing, and before term.mu.
type viewingTime struct {
	*tenure
	archive *archive
	salvage *salvage
	billing *billing
	// overclaims is told of claims that have to wait.
	overclaims *overclaims
	// sent has what nodes have told of since the last claim. Their summaries must not wait for the ledger to be read.
	sent viewing.Tally

	mu sync.Mutex
	// ledger is nil until it is first needed.
	ledger *viewing.Ledger
}

// serveClaim takes a tablet's claim, from itself or from an access point.
func (n *node) serveClaim(w http.ResponseWriter, r *http.Request) error {
	t := n.leading()
	if t != nil {
		return wire.Endpoint(wire.CBOR, viewing.MaxClaimBytes, t.viewing.takeClaim)(w, r)
	}
	caller, _ := trust.Peer(r.TLS)
	if caller.Role == trust.RoleOrigin { // It has been passed on once.
		return errNoLeader
	}
	return n.forward(w, r)
}

func (v *viewingTime) takeClaim(r *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
	err := claim.Check()
	if err != nil {
		return viewing.Receipt{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if claim.Cluster.Differs(v.node.host.Cluster) {
		return viewing.Receipt{}, wire.Errorf(http.StatusConflict, "the claim is for another cluster with the same keys")
	}
	sender, name := claimantOf(r, &claim)
	err = v.salvage.findSaves()
	if err != nil {
		return viewing.Receipt{}, err
	}
	unpublished := viewing.Unpublished{MayBeLost: v.node.host.Era > 1}
	unpublished.Titles, err = v.node.host.NeverPublished(r.Context(), claim.Titles())
	if err != nil {
		return viewing.Receipt{}, err
	}
	var receipt viewing.Receipt
	err = v.withLedger(func(l *viewing.Ledger) (err error) {
		at := v.node.Clock().Round(0)
		l.NoteSent(at, v.sent.Take())
		receipt, err = l.Take(at, sender, &claim, unpublished)
		return err
	})
	if err != nil {
		return receipt, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	if receipt.Excess == viewing.ExcessOfWay {
		name = wayOf(sender)
	}
	if receipt.Excess != viewing.NoExcess {
		v.overclaims.note(now(), fleetapi.Overclaim{Device: name, Of: fleetapi.OfCellular})
	}
	receipt.Signature = v.node.host.Authority.Sign(trust.DomainViewing, receipt.Message(claim.Meter)).Signature
	return receipt, nil
}

func (v *viewingTime) withLedger(use func(*viewing.Ledger) error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ledger == nil {
		opened, err := v.openLedger()
		if err != nil {
			return err
		}
		v.ledger = opened
	}
	return use(v.ledger)
}

// correctCellular saves first, so that what has been claimed before a correction is not added to it.
func (v *viewingTime) correctCellular(ctx context.Context, in fleetapi.CellularCount) (fleetapi.CorrectedCount, error) {
	err := v.saveViewing()
	if err != nil {
		return fleetapi.CorrectedCount{}, err
	}
	return v.billing.correct(ctx, in)
}

// savePressing is a chore, by which the ration follows a quick rise in cellular.
func (v *viewingTime) savePressing() error {
	v.mu.Lock()
	isPressing := v.ledger != nil && viewing.IsPressing(v.ledger.UnsavedBytes(), v.billing.describe().SpentBytes)
	v.mu.Unlock()
	if !isPressing {
		return nil
	}
	return v.saveViewing()
}

// saveViewing adds what has been counted to the months' totals. One write names those and the meters' marks.
func (v *viewingTime) saveViewing() error {
	err := v.salvage.findSaves()
	if err != nil {
		return err
	}
	v.archive.writing.Lock()
	defer v.archive.writing.Unlock()
	err = v.takeBackMarks()
	if err != nil {
		return err
	}
	wasLost := v.archive.currentSettings().LostMeters
	err = v.saveBatch()
	if err != nil {
		return err
	}
	if v.archive.currentSettings().LostMeters == wasLost {
		return v.writeOffLastMarks()
	}
	return v.takeBackMarks()
}

// saveBatch needs v.archive.writing.
func (v *viewingTime) saveBatch() error {
	var batch *viewing.Batch
	err := v.withLedger(func(l *viewing.Ledger) error {
		batch = l.Batch(v.node.Clock())
		return nil
	})
	if batch == nil {
		return err
	}
	err = v.storeViewing(batch)
	if err != nil {
		err = errors.Join(err, v.billing.countWaiting(batch.Cellular))
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil { // A write that may yet have happened has ended the term, and this ledger with it.
		v.ledger.Unsaved(batch)
		return err
	}
	v.ledger.Saved(batch)
	return nil
}

func (v *viewingTime) storeViewing(batch *viewing.Batch) (err error) {
	settings := v.archive.currentSettings()
	months := map[string]title.Hash{}
	maps.Copy(months, settings.Viewing)
	for month, added := range batch.Months {
		before, err := v.getMonth(months[month])
		if blob.Lost(err) { // It is set aside, and not forgotten: its disk may yet be put back.
			months[month+" "+months[month].String()] = months[month]
		} else if err != nil {
			return err
		}
		months[month], err = putValue(v.archive, keyViewingBlobs, before.Plus(added))
		if err != nil {
			return err
		}
	}
	settings.Viewing, settings.LostMeters = months, v.lostMarksAfter(settings, batch)
	settings.Meters, err = v.putMarks(batch, months)
	if err != nil {
		return err
	}
	return v.archive.putSettings(v.billing.adding(batch.Cellular), settings)
}

// pathSaveViewing has the leader save what it has counted.
const pathSaveViewing = "/peer/v1/viewing/save"

// saveForBackup has the leader, wherever it is, save the viewing time that tablets have sent. They let go of it
// at the next save, so a backup that lacked it would be the end of it.
func (n *node) saveForBackup(ctx context.Context) error {
	if t := n.leading(); t != nil {
		return t.viewing.saveViewing()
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
	return t.viewing.saveViewing()
}
