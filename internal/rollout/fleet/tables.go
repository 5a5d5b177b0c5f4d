package fleet

import (
	"context"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/memo"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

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
	pace    *tablePace
	patcher rollout.Patcher
	whole   memo.Map[placement.Digest, []byte]
}

func newPackedTables() *packedTables {
	return &packedTables{pace: newTablePace()}
}

func (p *packedTables) keepFor(s *rollout.Snapshot) {
	p.whole.Forget(func(digest placement.Digest) bool { return s.Table(digest) == nil })
}

// answer gives nil if the snapshot has no such table.
func (p *packedTables) answer(r *tableRequest, s *rollout.Snapshot) fleetapi.PackedTable {
	table := s.Table(r.want)
	if table == nil {
		return nil
	}
	packed := p.patcher.Table(s, r.want, r.bases[:r.offered])
	if packed == nil {
		packed = p.whole.Get(r.want, func() []byte { return fleetapi.PackTable(table) })
	}
	return packed
}

// tableLine is one stream's place in the queue for tables. Only the stream's writer uses it.
type tableLine struct {
	// taken is the request whose table waits for its turn, or has been sent. Beats go on asking while it is on its way.
	taken tableRequest
	// due gives the table when its turn has come. It is nil while none waits.
	due   chan fleetapi.PackedTable
	leave context.CancelFunc
}

// follow takes the last beat's request, which may be nil.
func (l *tableLine) follow(ctx context.Context, want *tableRequest, o *hub) {
	if want != nil && *want == l.taken {
		return
	}
	if l.due != nil {
		l.leave()
		*l = tableLine{}
	}
	if want == nil {
		return
	}
	packed := o.tables.answer(want, o.snapshot())
	if packed == nil {
		return
	}
	ctx, leave := context.WithCancel(ctx)
	due := make(chan fleetapi.PackedTable, 1)
	*l = tableLine{taken: *want, due: due, leave: leave}
	go func() {
		defer leave()
		if o.tables.pace.await(ctx, len(packed)) == nil {
			due <- packed
		}
	}()
}
