package fleetapi_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestATableIsTakenFromItsFrameWithoutACopy(t *testing.T) {
	for _, size := range []int{1, 23, 24, 256, 70_000} {
		table := bytes.Repeat([]byte{7}, size)
		frame, err := wire.CBOR.Marshal(fleetapi.News{Table: table})
		require.NoError(t, err)
		var news fleetapi.News
		require.NoError(t, wire.CBOR.Unmarshal(frame, &news))
		require.Equal(t, table, []byte(news.Table))
		clear(frame)
		require.Zero(t, news.Table[0])
	}
	frame, err := wire.CBOR.Marshal(map[int]string{5: "text"})
	require.NoError(t, err)
	require.ErrorContains(t, wire.CBOR.Unmarshal(frame, new(fleetapi.News)), "track table")
}
