package fleet

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/memo"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// Every access point wants a new plan's table at once, and asks again at its next beat. A full link would delay
// guides, and the writes that keep the leader. Links grow with machines: four cores get a third of a gigabit.
// A larger one whose link has not grown falls back to that as soon as the leader's pulse comes late.
const (
	tableBytesPerCore, safeTableCores = 10e6, 4
	tableBurst                        = 4 << 20
	latePulse                         = 2 * pulseEvery
)

func tableRate(cores int, sincePulse time.Duration) rate.Limit {
	if sincePulse > latePulse {
		cores = safeTableCores
	}
	return rate.Limit(tableBytesPerCore * max(cores, safeTableCores))
}

// tableRequest is a Beat's Want and Bases.
type tableRequest struct {
	want  placement.Digest
	bases [fleetapi.MaxBases]placement.Digest
	// offered counts the bases.
	offered int
}

func requestIn(beat *fleetapi.Beat) *tableRequest {
	request := &tableRequest{want: beat.Want}
	request.offered = copy(request.bases[:], beat.Bases)
	return request
}

// packedTables hands track tables out, and packs each only once. It is safe for concurrent use.
type packedTables struct {
	rate    *rate.Limiter
	patcher rollout.Patcher
	whole   memo.Map[placement.Digest, []byte]
}

func newPackedTables() *packedTables {
	return &packedTables{rate: rate.NewLimiter(tableBytesPerCore*safeTableCores, tableBurst)}
}

func (p *packedTables) keepFor(s *rollout.Snapshot) {
	p.whole.Forget(func(digest placement.Digest) bool { return s.Table(digest) == nil })
}

// answer gives nil if the snapshot has no such table, or the node has sent its fill of tables for the moment.
func (p *packedTables) answer(r *tableRequest, s *rollout.Snapshot, sincePulse time.Duration) fleetapi.PackedTable {
	table := s.Table(r.want)
	if table == nil {
		return nil
	}
	packed := p.patcher.Table(s, r.want, r.bases[:r.offered])
	if packed == nil {
		packed = p.whole.Get(r.want, func() []byte { return fleetapi.PackTable(table) })
	}
	p.rate.SetLimit(tableRate(runtime.GOMAXPROCS(0), sincePulse))
	if !p.rate.AllowN(time.Now(), min(len(packed), tableBurst)) {
		return nil
	}
	return packed
}
