package holder

import (
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// find gives the setting's part with a digest, or none.
func (s *setting) find(digest placement.Digest) part {
	for _, p := range s.parts {
		if p.digest() == digest {
			return p
		}
	}
	return part{}
}

// baseOf gives the part that a patch builds on, if any.
func (s *setting) baseOf(patch *duty.Patch) (part, error) {
	base := s.find(patch.Base)
	if base.digest() != patch.Base {
		return part{}, errLeftOut
	}
	return base, nil
}

// shareOf gives the encoded share of an order's part. Whether that has the part's digest shows in its list.
func (s *setting) shareOf(p *duty.Part) ([]byte, error) {
	if len(p.Share) > 0 {
		return p.Share, nil
	}
	if p.Patch == nil {
		return nil, errLeftOut
	}
	base, err := s.baseOf(p.Patch)
	if err != nil || base.share == nil {
		return p.Patch.Share, err
	}
	return placement.ApplySharePatch(p.Patch.Share, base.share.Share())
}

// patched gives a share its feeds.
func (s *setting) patched(share *placement.List, patch *duty.Patch) (part, error) {
	base, err := s.baseOf(patch)
	if err != nil {
		return part{}, err
	}
	var baseReach []placement.Cut
	if base.share != nil {
		baseReach = base.share.Reach()
	}
	feeds, err := patch.AllFeeds(share.Reach(), baseReach, base.feeds)
	return part{share, feeds}, err
}
