package container

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var noise = bytes.Repeat([]byte{0x5a}, 600)

// What such a hole takes of the frame before passes for padding, and the units of an encrypted frame are not followed.
func TestAHoleThatEndsJustInsideAFrameIsFound(t *testing.T) {
	for _, coding := range []string{"avc1", "hvc1", "vp09", "av01"} {
		require.True(t, track{coding: coding}.hasHole(slices.Concat(make([]byte, 100), noise)), coding)
		require.False(t, track{coding: coding}.hasHole(slices.Concat([]byte{0, 0, 2, 88}, noise, make([]byte, 600))), coding)
	}
}

func TestAHoleInPackedSoundIsFound(t *testing.T) {
	tag := []byte("ID3\x04\x00\x00\x00\x00\x00\x00")
	frame := slices.Concat([]byte("\x0b\x77"), noise) // AC-3, whose frames are not followed
	_, err := Inspect(slices.Concat(tag, frame, make([]byte, 2000), frame), Init{})
	require.NoError(t, err)
	_, err = Inspect(slices.Concat(tag, frame, make([]byte, 4096), frame), Init{})
	require.ErrorIs(t, err, errHole)
}

func TestZerosBeforeAStartCodeAreStuffing(t *testing.T) {
	for after, isHole := range map[byte]bool{1: false, 0x5a: true} {
		picture := packetHoles{isPicture: true}
		require.False(t, picture.add(noise))
		require.False(t, picture.add(make([]byte, 600)))
		require.Equal(t, isHole, picture.add([]byte{0, 0, after}))
	}
}
