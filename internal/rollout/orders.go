package rollout

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// A Feeder is Layout.Feeds, or stands in for it. Finding feeds is most of an order's work, and a simulation needs only their size.
type Feeder func(l *Layout, ap int32, share *placement.Share, lane int32) duty.Feeds

// Order gives the order for an access point that last made the given report.
func (p *Patcher) Order(s *Snapshot, ap int32, has *duty.Report, feeds Feeder) duty.Order {
	o, to := duty.Order{Seq: s.State.Seq}, addressee{patcher: p, snapshot: s, ap: ap, has: has, feeds: feeds}
	if s.Active != nil {
		share := s.Active.shareToServe(ap, has)
		o.Record, o.Active = s.State.Active.Record, to.part(s.Active, share)
		if has.Ready(share.Digest()) || has.Active == share.Digest() && has.ActiveMissing == 0 {
			to.whole = share
		}
	}
	if s.Pending != nil && s.Pending.Requires(ap) {
		o.Pending = to.part(s.Pending, s.Pending.Share(ap))
		o.PendingPlacement, o.Urgent = s.Pending.Digest, s.State.Pending.Urgent(ap)
	}
	if newest := s.Newest(); newest != nil {
		o.Ahead, o.Pressed = to.part(newest, newest.Ahead(ap)), s.Pressed(ap)
	}
	return o
}

// shareToServe gives an access point's active share. One that has missed a release and returns with a new disk
// is given it without the tracks that have left since, so that it does not fetch those.
func (l *Layout) shareToServe(ap int32, has *duty.Report) *placement.Share {
	if !l.isOutdatedAndLost(ap, has) {
		return l.Share(ap)
	}
	live := l.Shares[ap].WithoutTracks(func(track chunk.TrackID) bool { return l.Table.Entry(track) == nil })
	isNewDisk := has.Seq == duty.Seq{} || has.Active == live.Digest()
	if isNewDisk {
		return live
	}
	return l.Shares[ap]
}

func (l *Layout) isOutdatedAndLost(ap int32, has *duty.Report) bool {
	if int(ap) >= len(l.Shares) || !l.behind[ap] {
		return false
	}
	digest := l.Shares[ap].Digest()
	return has.Active != digest && has.Pending != digest
}

// addressee is the access point that an order is made for.
type addressee struct {
	patcher  *Patcher
	snapshot *Snapshot
	ap       int32
	has      *duty.Report
	feeds    Feeder
	// whole is the order's active share, if it holds all of that. It needs no feeds for those chunks.
	whole *placement.Share
}

// part puts a share in an order. It leaves out what the access point has reported.
func (a *addressee) part(l *Layout, share *placement.Share) duty.Part {
	if share == nil {
		return duty.Part{}
	}
	p := duty.Part{Digest: share.Digest()}
	switch {
	case p.Digest == a.has.Active || p.Digest == a.has.Pending || p.Digest == a.has.Ahead:
	case !a.has.TakesPatches:
		p.Share, p.Feeds = share.Encode(), a.allFeeds(l, share)
	case a.whole == nil:
		p.Patch = &duty.Patch{Share: share.Encode()}
		for place, feeds := range a.allFeeds(l, share) {
			p.Patch.AddFeeds(min(place, 1), feeds)
		}
	default:
		p.Patch = a.patch(l, share)
	}
	return p
}

func (a *addressee) allFeeds(l *Layout, share *placement.Share) []duty.Feeds {
	all := make([]duty.Feeds, len(share.Reach()))
	for place, cut := range share.Reach() {
		all[place] = a.feeds(l, a.ap, share, cut.Lane())
	}
	return all
}

func (a *addressee) patch(l *Layout, share *placement.Share) *duty.Patch {
	gains := a.patcher.gainsBetween(a.snapshot, a.whole.Table(), share.Table())
	patch, last := &duty.Patch{Base: a.whole.Digest(), Share: share.PatchFrom(a.whole)}, 0
	for _, place := range gains.Changed(a.whole, share) {
		patch.AddFeeds(place-last, a.feeds(l, a.ap, share, share.Reach()[place].Lane()))
		last = place
	}
	return patch
}
