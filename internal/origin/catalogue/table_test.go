package catalogue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/originapi"
)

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
