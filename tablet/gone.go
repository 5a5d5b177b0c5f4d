package tablet

import "time"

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
	left := t.standing.refusal == nil && !t.standing.siteRefusedAt.IsZero() && time.Since(t.standing.siteRefusedAt) >= refusalLasts
	return !left && t.isShutOut() && f.isMissed(r)
}

// barred gives an error for a request that gets no chunk, whether or not that is held.
func (f *feed) barred(r *request) error {
	err := f.view.tablet.withheld.ends(f.view.permit)
	if err != nil {
		return err
	}
	return f.pastGap(r)
}
