package faultsim

import (
	"fmt"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// audit is the store as one job sees it. It fails the run if a plan would overfill a disk.
type audit struct {
	*registry
	fail    func(error)
	planned bool
	// has is what the leader could take each disk to hold: its active share, or nothing if it had
	// reported over a tenth of its disk missing.
	has map[int32]*placement.Share
}

func (n *node) newAudit(job *rollout.Job) *audit {
	a := &audit{registry: &n.registry, fail: n.must, planned: !job.Superseding(), has: map[int32]*placement.Share{}}
	for _, ap := range n.aps {
		active, r := n.leader.Snapshot().Active, n.leader.Member(ap.index).Report
		if active != nil && (r == nil || r.ActiveMissing <= r.Capacity/10) {
			a.has[ap.index] = active.Share(ap.index)
		}
	}
	return a
}

func (a *audit) Put(encoded []byte) error {
	p, err := placement.Decode(encoded)
	if a.fail(err); err != nil {
		return err
	}
	for ap, share := range p.Shares {
		has := a.has[int32(ap)]
		bytes := share.BytesBeyond(has)
		if has != nil {
			bytes += has.Bytes()
		}
		if a.planned && !p.Unconfirmed[ap] && bytes > a.diskBytes {
			a.fail(fmt.Errorf("placement %s needs %d bytes on ap%d, beside the active one, but its disk has %d", p.Number, bytes, ap, a.diskBytes))
		}
	}
	return a.registry.Put(encoded)
}
