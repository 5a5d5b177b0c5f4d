package fleet

import (
	"net/http"
	"runtime"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/memo"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/rollout"
)

// holdersTurnWait is short, since an access point keeps its old map and asks again.
const holdersTurnWait = time.Second

// holderMaps answers access points with their maps of holders, from this node's memory.
type holderMaps struct {
	hub *hub
	// A whole fleet asks after an activation, so the work gets a quarter of the cores.
	turns  *wire.Gate
	shared memo.Map[placement.Digest, sharedByMaps]
}

// sharedByMaps is the same in all maps of a placement.
type sharedByMaps struct {
	lineup  string
	singles whereabouts.Singles
}

func newHolderMaps(o *hub) *holderMaps {
	return &holderMaps{hub: o, turns: wire.NewGate(max(runtime.GOMAXPROCS(0)/4, 1), holdersTurnWait, func() {})}
}

func (h *holderMaps) sharedIn(active *rollout.Layout) sharedByMaps {
	return h.shared.Get(active.Digest, func() sharedByMaps {
		h.shared.Forget(func(digest placement.Digest) bool { return digest != active.Digest })
		return sharedByMaps{whereabouts.Lineup(active.Placement).String(), whereabouts.ListSingles(active.Placement, active.Index())}
	})
}

// encode gives no map if the caller's still has the right lineup.
func (h *holderMaps) encode(r *http.Request) (encoded []byte, lineup string, err error) {
	ap, err := h.hub.identify(r)
	if err != nil {
		return nil, "", err
	}
	active := h.hub.snapshot().Active
	if active == nil || active.Table.Digest().String() != r.PathValue("table") {
		return nil, "", wire.Errorf(http.StatusConflict, "the active placement has another track table")
	}
	shared := h.sharedIn(active)
	if r.Header.Get(fleetapi.HeaderLineup) == shared.lineup {
		return nil, shared.lineup, nil
	}
	err = h.turns.Enter(r.Context())
	if err != nil {
		return nil, "", err
	}
	defer h.turns.Leave()
	sample := whereabouts.Sample{Index: active.Index(), AP: ap}
	return shared.singles.AppendTo(sample.Encode(), ap), shared.lineup, nil
}

func (h *holderMaps) serve(w http.ResponseWriter, r *http.Request) error {
	encoded, lineup, err := h.encode(r)
	if err != nil {
		return err
	}
	if encoded == nil {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	wire.SetType(w, wire.TypeBytes)
	w.Header().Set(fleetapi.HeaderLineup, lineup)
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, _ = w.Write(encoded) // The access point may be gone.
	return nil
}
