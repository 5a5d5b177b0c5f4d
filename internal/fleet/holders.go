package fleet

import (
	"net/http"
	"runtime"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/relay"
	"velmora.example/roadside.git/internal/wire"
)

// holdersTurnWait is short, since an access point keeps its old map and asks again.
const holdersTurnWait = time.Second

// serveHolders answers an access point with its map of holders, from this node's memory. A whole fleet
// asks after an activation, so the work gets a quarter of the cores.
func (n *node) serveHolders() wire.Handler {
	turns := wire.NewGate(max(runtime.GOMAXPROCS(0)/4, 1), holdersTurnWait, func() {})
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
		return relay.Sample{Index: active.Index(), AP: ap}.Encode(), nil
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
