package link

import (
	"context"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/model/withheld"
)

// claimWithin bounds a claim over cellular.
const claimWithin = 10 * time.Second

// CanClaim reports whether a claim could be sent now. mayDial lets it go over cellular.
func (l *Links) CanClaim(mayDial bool) bool { return l.InRange() != nil || mayDial && l.HasCellular() }

// SendClaim tries the access point in range, and then cellular. It lets go of nothing on an access point's own word, nor on another cluster's.
func (l *Links) SendClaim(claim *viewing.Claim, mayDial bool) (viewing.Receipt, error) {
	addressed := *claim
	addressed.Cluster, claim = l.cfg.Cluster(), &addressed
	r, cellular := l.InRange(), mayDial && l.HasCellular()
	receipt, err := viewing.Receipt{}, ErrNoAccessPoint
	if r != nil {
		ctx, cancel := context.WithTimeout(r.Ctx, AnswerWithin)
		defer cancel()
		receipt, err = r.Client.ClaimViewing(ctx, claim)
		if r.Cluster().Differs(claim.Cluster) {
			err = withheld.ErrOtherCluster
		}
	}
	if err == nil && len(claim.Statements) > 0 && receipt.Saved >= claim.Statements[0].Number {
		_, err = l.cfg.Bundle.Verify(trust.DomainViewing, trust.Signed{Payload: receipt.Message(claim.Meter), Signature: receipt.Signature})
	}
	if err != nil && cellular {
		ctx, cancel := context.WithTimeout(l.cfg.Tasks.Life, claimWithin)
		defer cancel()
		receipt, err = l.Origin.ClaimViewing(ctx, claim)
	}
	if err != nil {
		slog.Debug("can't send a claim", "error", err)
		return viewing.Receipt{}, err
	}
	return receipt, nil
}
