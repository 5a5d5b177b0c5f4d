package catalogue

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAForkShowsThoughItsPlaceInTheLogIsArchived(t *testing.T) {
	entry := func(revision int, letters string) originapi.Record {
		op := putAction(originapi.Action{ID: fmt.Sprintf("00000001-%012x-%s", revision, letters)})
		return originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()}
	}
	var log []originapi.Record
	for revision := range mostUnarchived + 1 {
		log = append(log, entry(revision, fmt.Sprint("A", revision)))
	}
	parts := map[title.Hash][]byte{}
	later, err := Archived(originapi.Snapshot{Records: log}, func(part []byte) error {
		parts[title.Sum(part)] = part
		return nil
	})
	require.NoError(t, err)
	require.Len(t, parts, 1)
	lacks := func(other ...originapi.Record) bool {
		undone, err := UndoneIn(later.Records, other, func(digest title.Hash) ([]byte, error) { return parts[digest], nil })
		require.NoError(t, err)
		return undone.Any()
	}
	for _, last := range []int{7, PartEntries - 1, PartEntries, mostUnarchived} {
		require.False(t, lacks(log[0], log[last]))
		require.True(t, lacks(log[0], entry(last, "B")))
	}
}
