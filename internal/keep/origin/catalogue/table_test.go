package catalogue

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"velmora.example/roadside.git/internal/api/originapi"
)

func TestEveryFlippedBitInAKeyIsFound(t *testing.T) {
	const key = root + "title/film"
	value := []byte(encodeValue(key, originapi.Title{Name: "film"}))
	others := []*mvccpb.KeyValue{{Key: []byte(headKey)}, {Key: []byte("fleet/followed/state"), Value: value}, {Key: []byte(key), Value: value}}
	require.NoError(t, checkRecords(others))
	for bit := range len(key) * 8 {
		flipped := []byte(key)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, checkRecords([]*mvccpb.KeyValue{{Key: flipped, Value: value}}), ErrDamaged, "%q", flipped)
	}
}

func FuzzValue(f *testing.F) {
	want := originapi.Title{Name: "film", Version: 3}
	whole := encodeValue("key", want)
	f.Add("key", []byte(whole))
	f.Add("kez", []byte(whole))
	for i := range whole {
		flipped := []byte(whole)
		flipped[i] ^= 1
		f.Add("key", flipped)
		f.Add("key", flipped[:i])
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		var got originapi.Title
		if err := decodeValue(key, value, &got); key == "key" && string(value) == whole {
			require.NoError(t, err)
			require.Equal(t, want, got)
		} else {
			require.Error(t, err)
		}
	})
}
