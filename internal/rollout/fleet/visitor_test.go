package fleet_test

import (
	"errors"
	"io"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// longestPause is how long a visitor goes on trying.
const longestPause = 10 * time.Second

// A visitor is a tablet at an access point. Like a real one, it dials again after a failed handshake or a
// silence, which a pause in this process can cause. Only take asks again after an answer.
type visitor struct {
	rig    *rig
	config apapi.Config
	client *apapi.Client
}

func (r *rig) visit(address string, who trust.Dialer) *visitor {
	v := &visitor{rig: r, config: apapi.Config{Address: address, Trust: who}}
	v.dial()
	return v
}

func (v *visitor) dial() {
	v.persist(func() (err error) {
		v.client, err = apapi.Dial(v.rig.t.Context(), v.config)
		return err
	})
	v.rig.t.Cleanup(v.client.Close)
}

func (v *visitor) persist(try func() error) {
	giveUp := time.Now().Add(longestPause)
	err := try()
	for err != nil && time.Now().Before(giveUp) {
		time.Sleep(50 * time.Millisecond)
		err = try()
	}
	require.NoError(v.rig.t, err)
}

func (v *visitor) leave() { v.client.Close() }

func (v *visitor) ask(question func(*apapi.Client) error) error {
	for giveUp := time.Now().Add(longestPause); ; v.dial() {
		err := question(v.client)
		if !errors.Is(err, apapi.ErrSilent) || time.Now().After(giveUp) {
			return err
		}
	}
}

func (v *visitor) hello(hello apapi.Hello) (welcome apapi.Welcome, err error) {
	err = v.ask(func(client *apapi.Client) error {
		welcome, err = client.Hello(v.rig.t.Context(), hello)
		return err
	})
	return welcome, err
}

func (v *visitor) lookUp(name, nonce string) error {
	return v.ask(func(client *apapi.Client) error {
		_, err := client.Lookup(v.rig.t.Context(), name, nonce)
		return err
	})
}

// take fetches a chunk that the access point must hold. With no pass, that needs the origin's word, which may be late.
func (v *visitor) take(id chunk.ID) (got []byte) {
	request := bidding.Request{Chunk: id, Within: 60, Stay: 60, Worth: 1}
	fetch := func(client *apapi.Client) error {
		delivery, err := client.Chunk(v.rig.t.Context(), apapi.Ask{Tablet: 1, Request: request})
		if err != nil {
			return err
		}
		got, err = io.ReadAll(delivery)
		return errors.Join(err, delivery.Close())
	}
	v.persist(func() error {
		err := v.ask(fetch)
		verdict, _ := apapi.Refused(err)
		awaitsOrigin := verdict == bidding.BackhaulBusy || verdict == bidding.NoBackhaul
		if !awaitsOrigin {
			require.NoError(v.rig.t, err)
		}
		return err
	})
	return got
}
