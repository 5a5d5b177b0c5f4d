package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEitherMACTellsPiecesApart(t *testing.T) {
	for _, gmac := range []bool{true, false} {
		aead, piece := newMAC(gmac), make([]byte, pieceBytes)
		tag := aead.Seal(nil, macNonce, nil, piece)
		require.Len(t, tag, tagBytes)
		require.Equal(t, tag, aead.Seal(nil, macNonce, nil, piece))
		piece[pieceBytes/2] ^= 1
		require.NotEqual(t, tag, aead.Seal(nil, macNonce, nil, piece))
	}
}
