package tablet

// isMissed reports a chunk that an HLS player has waited for long enough to be refused. A request that is to get
// filler is so from its start, since the header that goes with filler leaves no way to give a refusal's cause.
func (f *feed) isMissed(r *request) bool {
	_, held := f.bestHeld(r.index)
	return r.IsHLSPlayer() && (f.isOverdue(r) || held == nil && f.timedOut[r.index])
}

// isTurnedAway reports a missed chunk at a tablet that is being refused.
func (f *feed) isTurnedAway(r *request) bool {
	return f.view.engine.links.IsBeingTurnedAway() && f.isMissed(r)
}

// barred gives an error for a request that gets no chunk, whether or not that is held.
func (f *feed) barred(r *request) error {
	err := f.view.engine.withheld.Ends(f.view.permit)
	if err != nil {
		return err
	}
	return f.pastGap(r)
}
