package withhold

import (
	"context"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/withheld"
)

// returnBytes is about the most that one request hands back. What other devices have brought meanwhile is then left out.
const returnBytes = 128 << 10

// A Server is the origin or an access point.
type Server interface {
	Withheld(context.Context, withheld.Version) (originapi.Parts, error)
	Return(context.Context, originapi.Return) error
}

// Wants gives the version whose changes the holder should be sent, or zero for the whole list.
func (h *Holder) Wants() withheld.Version {
	return read(h, func(l *withheld.List) withheld.Version {
		if h.state.Lost {
			return withheld.Version{}
		}
		return l.Wants(keysOf(h.config.Bundle))
	})
}

// Behind reports whether a server that has a version is worth asking. During a rotation that may stay so, so ask each
// only once for each of its versions.
func (h *Holder) Behind(theirs withheld.Version) bool {
	return read(h, func(l *withheld.List) bool {
		return l.Behind(theirs, keysOf(h.config.Bundle)) || h.state.Lost && theirs.Cluster != 0
	})
}

// After gives what somebody with a version lacks.
func (h *Holder) After(has withheld.Version) originapi.Parts {
	return signedOf(read(h, func(l *withheld.List) []*withheld.Part { return l.After(has) }))
}

// CatchUp takes what a server has beyond the holder.
func (h *Holder) CatchUp(ctx context.Context, from Server) error {
	parts, err := from.Withheld(ctx, h.Wants())
	if err != nil {
		return err
	}
	return h.Take(parts)
}

// Owes reports whether HandBack has anything to tell a server that has a version.
func (h *Holder) Owes(theirs withheld.Version) bool {
	return read(h, func(l *withheld.List) bool {
		era := l.Version().Era
		isUntold := era > trust.FirstEra && h.completed.Load() != era
		relation := l.Compare(theirs)
		return relation != withheld.Foreign && (relation == withheld.Forked || isUntold || l.Owes() || theirs.Cluster != 0 && theirs.Less(l.Proven(keysOf(h.config.Bundle))))
	})
}

// HandBack gives a server what it lacks: the proof of a fork, what is later than its version, and what a restore has undone. It ends with the
// holder's word that this is all, which a restored origin waits for. A holder that has lost its files since gives no such word.
func (h *Holder) HandBack(ctx context.Context, to Server, theirs withheld.Version) error {
	h.mu.RLock()
	era, state := h.list.Version().Era, h.state
	h.mu.RUnlock()
	if h.Compare(theirs) == withheld.Forked {
		err := h.ShowBranches(ctx, to.Return)
		if err != nil {
			return err
		}
	}
	for later := h.laterThan(theirs); len(later) > 0; {
		batch := batchOf(later)
		err := to.Return(ctx, originapi.Return{Parts: batch})
		if err != nil {
			return err
		}
		later = later[len(batch):]
	}
	begun := h.unfinished.Swap(nil)
	if begun == nil || begun.era != era {
		begun = &unfinishedReturn{era, map[*withheld.Part]bool{}}
	}
	err := h.handBackOwed(ctx, to, begun.sent)
	if err == nil && era > trust.FirstEra && !state.Lost && state.FoundIn != era {
		err = to.Return(ctx, originapi.Return{Completes: era})
	}
	if err != nil {
		h.unfinished.Store(begun)
		return err
	}
	h.completed.Store(era)
	return nil
}

// Fork gives the proof that the list's era has forked, or nil.
func (h *Holder) Fork() originapi.Parts {
	if read(h, func(l *withheld.List) bool { return l.Rivals(keysOf(h.config.Bundle)) == nil }) {
		return nil
	}
	rivals, own := h.branches()
	return slices.Concat(own[:min(len(own), 1)], rivals)
}

// branches gives as much of the rivals, and of the list's latest parts, as fits a request each.
func (h *Holder) branches() (rivals, own originapi.Parts) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return batchOf(signedOf(h.list.Rivals(keysOf(h.config.Bundle)))), batchOf(h.accepted(h.list.Branch()))
}

// ShowBranches sends the list's latest parts and its rivals, since either may be of the receiver's branch.
func (h *Holder) ShowBranches(ctx context.Context, send func(context.Context, originapi.Return) error) (err error) {
	rivals, own := h.branches()
	for _, parts := range []originapi.Parts{own, rivals} {
		if err == nil && len(parts) > 0 {
			err = send(ctx, originapi.Return{Parts: parts})
		}
	}
	return err
}

func (h *Holder) laterThan(theirs withheld.Version) originapi.Parts {
	if theirs.Cluster == 0 {
		return nil
	}
	return h.accepted(read(h, func(l *withheld.List) []*withheld.Part { return l.After(theirs) }))
}

// accepted leaves out what a retired key has signed, which no server takes.
func (h *Holder) accepted(parts []*withheld.Part) originapi.Parts {
	oldest := keysOf(h.config.Bundle).Oldest
	return signedOf(slices.DeleteFunc(parts, func(p *withheld.Part) bool { return p.Signer < oldest }))
}

// unfinishedReturn has the parts that the origin of an era has taken, so that the next call goes on from there.
type unfinishedReturn struct {
	era  uint32
	sent map[*withheld.Part]bool
}

func (h *Holder) handBackOwed(ctx context.Context, to Server, sent map[*withheld.Part]bool) error {
	for {
		owed := read(h, func(l *withheld.List) []*withheld.Part { return l.Owed(keysOf(h.config.Bundle)) })
		owed = slices.DeleteFunc(owed, func(p *withheld.Part) bool { return sent[p] })
		if len(owed) == 0 {
			return nil
		}
		batch := batchOf(signedOf(owed))
		err := to.Return(ctx, originapi.Return{Parts: batch})
		if err != nil {
			return err
		}
		for _, p := range owed[:len(batch)] {
			sent[p] = true
		}
	}
}

// batchOf gives the first of some parts, and as many more as fit a request.
func batchOf(parts originapi.Parts) originapi.Parts {
	n, size := 0, 0
	for ; n < len(parts) && (n == 0 || size+len(parts[n]) <= returnBytes); n++ {
		size += len(parts[n])
	}
	return parts[:n]
}
