package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/flow"
)

func TestNodesOfTwoReleasesDoNotMisreadEachOthersBulletins(t *testing.T) {
	type releasedReceipt struct {
		Bulletin []byte
		Edition  int64
	}
	pass := func(from, to any) {
		encoded, err := wire.CBOR.Marshal(from)
		require.NoError(t, err)
		require.NoError(t, wire.CBOR.Unmarshal(encoded, to))
	}
	bulletin := flow.NewBulletin(3)
	bulletin.SetDark(1)

	var older releasedReceipt
	pass(receipt{Entries: bulletin, EntryBytes: len(flow.Entry{}), Edition: 1}, &older)
	require.Equal(t, releasedReceipt{Edition: 1}, older)
	var newer receipt
	pass(releasedReceipt{Bulletin: bulletin, Edition: 1}, &newer)
	require.Empty(t, flow.ReadBulletin(newer.Entries, newer.EntryBytes))

	for _, size := range []int{2, len(flow.Entry{}), 40} {
		entries := make([]byte, 3*size)
		entries[size] = byte(flow.Dark)
		require.Equal(t, bulletin, flow.ReadBulletin(entries, size))
	}
}
