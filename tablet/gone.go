package tablet

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
)

// Over cellular, the origin refuses a chunk that has been purged. An access point only says that it can't get it, and
// that much is not signed. So a tablet without cellular looks the title up while a stock player's chunk is overdue.

// doubtEvery is the seconds between those look-ups. Each is a small request on a backhaul that may be full.
const doubtEvery = 10.0

// doubt is what a feed has learned since it last gave a chunk.
type doubt struct {
	asked float64
	// word is nil until the origin has answered.
	word *originapi.Lookup
}

// isMissed reports a chunk that a stock player has waited for long enough to be refused. A request that is to get
// filler is so from its start, since the header that goes with filler leaves no way to give a refusal's cause.
func (f *feed) isMissed(r *request) bool {
	_, held := f.bestHeld(r.index)
	return r.isStockPlayer() && (f.isOverdue(r) || held == nil && f.timedOut[r.index])
}

// refusalLasts is how long an access point's refusal ends waits. The tablet asks one in range again far sooner.
const refusalLasts = 2 * time.Second

// isTurnedAway reports a missed chunk at a tablet that is being refused. An access point that it has left may only have been out of date.
func (f *feed) isTurnedAway(r *request) bool {
	t := f.view.tablet
	left := t.standing.refusal == nil && !t.revoked.refusedAt.IsZero() && time.Since(t.revoked.refusedAt) >= refusalLasts
	return !left && t.isShutOut() && f.isMissed(r)
}

// gone gives an error for a missed chunk that is not worth waiting for.
func (f *feed) gone(r *request) error {
	t := f.view.tablet
	if t.hasCellular() || t.radio == nil || !f.isMissed(r) {
		return nil
	}
	now := t.now()
	if f.doubt == nil {
		f.doubt = &doubt{asked: now - doubtEvery}
	}
	d, through := f.doubt, t.radio
	if now >= d.asked+doubtEvery {
		d.asked = now
		t.spawn(func() { f.settleDoubt(d, through) })
	}
	if d.word != nil && d.word.State == originapi.Unknown {
		return errPurged
	}
	return nil
}

func (f *feed) settleDoubt(d *doubt, through *radio) {
	t := f.view.tablet
	ctx, cancel := context.WithTimeout(through.ctx, seconds(doubtEvery))
	defer cancel()
	answer, err := t.lookUpBy(ctx, through.client, t.newQuestion(f.view.edition.Name))
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	d.word = &answer.Lookup
	f.view.changed.raise()
}
