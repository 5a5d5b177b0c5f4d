package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/plan"
)

// stallSeconds is the longest that the leader does without an access point that has stalled. It is less
// than recheckSeconds, so that each further look asks it again.
const stallSeconds = 240

// stall records that an access point held a step up, whatever rate it reports. Later steps ask nothing of it, or each
// would wait for it again. That is a guess about the present, so it ends with any reason to try afresh.
type stall struct {
	// at is 0 if there is none.
	at float64
	// filled is its count of bytes filled at that time, and underWay what it may have had on the way.
	filled, underWay int64
	// catalogue is that of the step.
	catalogue uint64
}

// noteStalls marks those that a step gives up as stuck, and the late ones of a link that have filled next to
// nothing in it, unless the fault is the origin's.
func (st *step) noteStalls(now float64, p *progress) {
	pending, entry := st.snapshot.Pending, st.snapshot.State.Pending
	mark := func(m *member, underWay int64) {
		m.stall = stall{at: now, filled: m.Report.Filled, underWay: underWay, catalogue: entry.Basis.Catalogue}
	}
	for _, ap := range p.stuck {
		if m := &st.members.all[ap]; m.Report != nil && !denied(m.Report) && !st.servesUnknown(ap) {
			mark(m, 0)
		}
	}
	link := pending.Table.InChain() && !entry.Reason.Repair()
	if !link || !p.lateAreFew() {
		return
	}
	underWay := duty.MostFills * pending.chunkBytes
	for _, ap := range p.moving {
		if m := &st.members.all[ap]; m.Report != nil && !denied(m.Report) && m.Report.Filled-m.filledBefore <= underWay {
			mark(m, underWay)
		}
	}
}

// reviewStalls ends the stalls that no longer say anything, and reports whether an access point has filled again.
// A further loss ends them all, since its repair needs every disk that works.
func (k *knowledge) reviewStalls(now float64, furtherLoss bool) (recovered bool) {
	newest := cmp.Or(k.snapshot.State.Pending, k.snapshot.State.Active)
	k.members.news.all = k.members.news.all || furtherLoss
	for ap := range k.members.news.among(len(k.members.all)) {
		m := &k.members.all[ap]
		if !m.stalled() {
			continue
		}
		// A restart sets the count back.
		gain := m.Report.Filled - m.stall.filled
		fills := gain > m.stall.underWay || gain < 0
		// The fault may have been a title's: an earlier release doesn't say that the origin has denied it one.
		otherTitles := newest == nil || newest.Basis.Catalogue != m.stall.catalogue
		if fills || otherTitles || furtherLoss || now-m.stall.at >= stallSeconds {
			m.stall = stall{}
		}
		recovered = recovered || fills
	}
	return recovered
}

func (m *member) stalled() bool { return m.stall.at != 0 }

// slowAPs lists, in rising order, the usable access points whose backhaul is slow. In mid-chain that includes
// the stalled, which go on filling ahead.
func (k *knowledge) slowAPs() []int32 {
	var stalled []int32
	rates := make([]int64, k.registered)
	for i := range rates {
		ap, m := int32(i), &k.members.all[i]
		if m.Report == nil || !k.usable(ap) {
			continue
		}
		rates[ap] = m.Report.Rate
		if m.stalled() && k.snapshot.continuing() {
			stalled = append(stalled, ap)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(stalled, plan.Slow(rates)...))))
}
