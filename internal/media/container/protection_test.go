package container

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAGroupWithAnotherKeyChangesTheKey(t *testing.T) {
	under := func(protected, key byte) []byte {
		return append([]byte{0, 0, protected, 8}, bytes.Repeat([]byte{key}, 16)...)
	}
	own := track{protections: []protection{{"cenc", keying(under(1, 1))}}}
	names := func(version uint64, head []uint64, groups ...[]byte) bool {
		return own.namesOtherKey(appendBox(nil, "sgpd", words(nil, version<<24), []byte(keyGroup), words(nil, head...), slices.Concat(groups...)))
	}
	require.False(t, names(1, []uint64{20, 2}, under(1, 1), under(0, 0)))
	require.False(t, names(2, []uint64{20, 1, 1}, under(1, 1)))
	require.False(t, names(1, []uint64{0, 1, 20}, under(1, 1)))
	require.True(t, names(1, []uint64{20, 2}, under(1, 1), under(1, 2)))
}
