package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// The tiers of a setting, in the order in which they are filled.
const (
	pending = iota
	active
	ahead
	tiers
)

// setting is an order with its shares listed. It is what the disk saves, and never changes.
type setting struct {
	seq              duty.Seq
	record           placement.Record
	parts            [tiers]part
	pendingPlacement placement.Digest
	urgent, pressed  bool
}

func (s *setting) era() uint32 { return max(s.seq.Era, s.record.Number.Era) }

func (s *setting) isUrgent(tier uint8) bool {
	return tier == pending && s.urgent || tier == ahead && s.pressed
}

// part has a nil share where there is none.
type part struct {
	share *placement.List
	feeds []duty.Feeds
}

func (p part) digest() placement.Digest {
	if p.share == nil {
		return placement.Digest{}
	}
	return p.share.Digest()
}

// feedsOf gives the feeds of one of the share's lanes.
func (p part) feedsOf(lane int32) *duty.Feeds { return &p.feeds[p.share.ReachOf(lane)] }

func partsOf(o *duty.Order) [tiers]*duty.Part {
	return [tiers]*duty.Part{&o.Pending, &o.Active, &o.Ahead}
}

// lists gives each of the setting's lists once.
func (s *setting) lists() (lists []*placement.List) {
	for _, p := range s.parts {
		if p.share != nil && findList(lists, p.digest()) == nil {
			lists = append(lists, p.share)
		}
	}
	return lists
}

func findList(lists []*placement.List, digest placement.Digest) *placement.List {
	if i := slices.IndexFunc(lists, func(l *placement.List) bool { return l.Digest() == digest }); i >= 0 {
		return lists[i]
	}
	return nil
}

// lacks gives, once each, the encoded shares of an order that the setting has no list of.
func (s *setting) lacks(o *duty.Order) (shares [][]byte) {
	seen := map[placement.Digest]bool{}
	for _, p := range partsOf(o) {
		if seen[p.Digest] || findList(s.lists(), p.Digest) != nil {
			continue
		}
		share, err := s.shareOf(p)
		if err == nil { // The order is refused for it later.
			shares, seen[p.Digest] = append(shares, share), true
		}
	}
	return shares
}

// errLeftOut means that an order was made for an earlier report, and lacks a share.
var errLeftOut = errors.New("the order leaves out a share that this access point no longer has")

// apply gives the setting that an order leads to. It takes the shares that the order leaves out from s.
func (s *setting) apply(o *duty.Order, lists []*placement.List) (*setting, error) {
	next := &setting{seq: o.Seq, record: o.Record, pendingPlacement: o.PendingPlacement, urgent: o.Urgent, pressed: o.Pressed}
	for tier, p := range partsOf(o) {
		var err error
		if tier == active && o.Record.Number.Less(s.record.Number) {
			// A tablet brought newer news than this origin node has, or the origin was restored.
			next.record, next.parts[active] = s.record, s.parts[active]
		} else if next.parts[tier], err = s.resolve(p, lists); err != nil {
			return nil, err
		}
	}
	return next, nil
}

func (s *setting) resolve(p *duty.Part, lists []*placement.List) (part, error) {
	if p.Digest == (placement.Digest{}) {
		return part{}, nil
	}
	have := s.find(p.Digest)
	if have.share != nil {
		return have, nil
	}
	share := findList(lists, p.Digest)
	if share == nil {
		_, err := s.shareOf(p)
		return part{}, cmp.Or(err, fmt.Errorf("share %s doesn't match its digest", p.Digest))
	}
	if p.Patch != nil {
		return s.patched(share, p.Patch)
	}
	if len(p.Feeds) != len(share.Reach()) {
		return part{}, fmt.Errorf("share %s doesn't match its feeds", p.Digest)
	}
	return part{share, p.Feeds}, nil
}
