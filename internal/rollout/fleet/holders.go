package fleet

import (
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
)

// holdersTurnWait is short, since an access point keeps its old map and asks again.
const holdersTurnWait = time.Second

// singlesOfActive lists a placement's singles once for the whole fleet.
type singlesOfActive struct {
	mu     sync.Mutex
	number placement.Number
	listed whereabouts.Singles
}

func (s *singlesOfActive) of(number placement.Number, p *placement.Placement, index *placement.Index) whereabouts.Singles {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.number != number {
		s.number, s.listed = number, whereabouts.ListSingles(p, index)
	}
	return s.listed
}

// serveHolders answers an access point with its map of holders, from this node's memory. A whole fleet
// asks after an activation, so the work gets a quarter of the cores.
func (n *node) serveHolders() wire.Handler {
	turns := wire.NewGate(max(runtime.GOMAXPROCS(0)/4, 1), holdersTurnWait, func() {})
	var singles singlesOfActive
	encode := func(r *http.Request) ([]byte, error) {
		ap, err := n.office.identify(r)
		if err != nil {
			return nil, err
		}
		active := n.office.snapshot().Active
		if active == nil || active.Table.Digest().String() != r.PathValue("table") {
			return nil, wire.Errorf(http.StatusConflict, "the active placement has another track table")
		}
		err = turns.Enter(r.Context())
		if err != nil {
			return nil, err
		}
		defer turns.Leave()
		sample := whereabouts.Sample{Index: active.Index(), AP: ap}
		return singles.of(active.Number, active.Placement, sample.Index).AppendTo(sample.Encode(), ap), nil
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		encoded, err := encode(r)
		if err != nil {
			return err
		}
		wire.SetType(w, wire.TypeBytes)
		w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_, _ = w.Write(encoded) // The access point may be gone.
		return nil
	}
}
