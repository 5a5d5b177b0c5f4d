package fleet_test

import (
	"io"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A visitor is a tablet at an access point. It dials once, and asks each thing once.
type visitor struct {
	*apapi.Client
	rig *rig
}

func (r *rig) visit(address string, who trust.Dialer) *visitor {
	client, err := apapi.Dial(r.t.Context(), apapi.Config{Address: address, Trust: who})
	require.NoError(r.t, err)
	r.t.Cleanup(client.Close)
	return &visitor{Client: client, rig: r}
}

func (v *visitor) leave() { v.Close() }

func (v *visitor) hello(hello apapi.Hello) (apapi.Welcome, error) {
	return v.Hello(v.rig.t.Context(), hello)
}

func (v *visitor) lookUp(name, nonce string) error {
	_, err := v.Lookup(v.rig.t.Context(), name, nonce)
	return err
}

// passFor looks a title up at the origin.
func (r *rig) passFor(name string) originapi.Pass {
	pass, err := r.Client(r.Authority.Bundle).Lookup(r.t.Context(), name, originapi.NewNonce())
	require.NoError(r.t, err)
	return pass
}

// show gives a track's pass, without which the access point needs the origin's word in time. It counts as no visit.
func (v *visitor) show(pass originapi.Pass, track chunk.TrackID) {
	_, err := v.hello(apapi.Hello{Tablet: 1, Pass: pass, Looks: []bidding.Look{{Track: track}}})
	require.NoError(v.rig.t, err)
}

// take fetches a chunk that the access point must give.
func (v *visitor) take(id chunk.ID) []byte {
	t, request := v.rig.t, bidding.Request{Chunk: id, Within: 60, Stay: 60, Worth: 1}
	delivery, err := v.Chunk(t.Context(), apapi.Ask{Tablet: 1, Request: request})
	require.NoError(t, err)
	got, err := io.ReadAll(delivery)
	require.NoError(t, err)
	require.NoError(t, delivery.Close())
	return got
}
