package agent

import (
	"context"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
)

// wantedRevocations gives the version of the list whose changes the origin should send.
func (a *Agent) wantedRevocations() trust.ListVersion {
	if a.config.Revocations != nil {
		return a.config.Revocations.Wants()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.listVersion
}

func (a *Agent) takeRevocations(list *trust.RevocationList) {
	if a.config.Revocations == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.listVersion = list.Version
		return
	}
	err := a.config.Revocations.Take(list)
	if err != nil {
		a.config.Log.Warn("the revocations were not taken, or a restart would forget them", "error", err)
	}
}

// handBack gives a restored origin the revocations that it lacks, until ctx ends.
func (a *Agent) handBack(ctx context.Context) {
	ledger := a.config.Revocations
	for ctx.Err() == nil {
		err := ledger.HandBack(ctx, a.config.Origin.Reinstate)
		if err == nil {
			select {
			case <-ctx.Done():
			case <-ledger.Restored():
			}
		} else if pause.For(ctx, rand.N(longestPause)) {
			a.config.Log.Warn("can't hand back the revocations from before a restore yet", "error", err)
		}
	}
}
