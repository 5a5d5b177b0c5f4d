package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEitherMACTellsPiecesApart(t *testing.T) {
	const size = 64 << 10
	for _, gmac := range []bool{true, false} {
		aead, piece := newMAC(gmac), make([]byte, size)
		tag := aead.Seal(nil, macNonce, nil, piece)
		require.Len(t, tag, Bytes)
		require.Equal(t, tag, aead.Seal(nil, macNonce, nil, piece))
		piece[size/2] ^= 1
		require.NotEqual(t, tag, aead.Seal(nil, macNonce, nil, piece))
	}
}
