package link

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASenderBehindAProxyDealsItsBytesOverLanes(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{})
	counting := Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &dribbler{Conn: conn}, err
	})
	client, server := r.connect(counting, Offer(r.client), r.Addr().String())
	pass(t, server, client, 200_000)

	var credit token
	binary.BigEndian.PutUint64(credit[:], math.MaxInt64)
	binary.BigEndian.PutUint64(credit[8:], uint64(time.Minute.Microseconds()))
	require.NoError(t, Under(client).sendRecord(kindCredit, 0, credit))
	pass(t, client, server, 1)
	for began := time.Now(); Under(server).usable() < lanesPastProxy; {
		require.Less(t, time.Since(began), 20*time.Second)
		pass(t, server, client, 10_000)
	}

	const size = 16 << 20
	pass(t, server, client, size)
	for _, lane := range Under(client).Lanes()[:lanesPastProxy] {
		require.Greater(t, lane.(*dribbler).came, size/mostLanes/2)
	}
}
