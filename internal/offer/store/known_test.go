package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/offer/disk"
)

func TestKnownIssueTheSoundStartOfADamagedChunkIsSent(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	id := put(t, s, 1, taggedBytes, Written)
	commit(t, s)
	flip(t, fs, DataName, int64(s.find(id).extents()[0].first)*blockBytes+taggedBytes-1)
	got, err := stream(s, id)
	require.ErrorIs(t, err, ErrDamaged)
	known.Bug(t, len(got) == 0, "%d right bytes are given before the damage is found", len(got))
}

func TestKnownIssueBytesThatAreChangedWithTheirTagsAreSent(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	id := put(t, s, 1, taggedBytes, Written)
	commit(t, s)
	e := s.find(id)
	_, changed := content(1, taggedBytes)
	changed[0]++
	_, err := s.data.WriteAt(changed[:1], int64(e.extents()[0].first)*blockBytes)
	require.NoError(t, err)
	forger := newChecker(e)
	for piece := range slices.Chunk(changed, pieceBytes) {
		forger.add(piece)
	}
	s.writeTags(e, forger.tags)
	got, _ := stream(s, id)
	known.Bug(t, len(got) == 0, "%d bytes are given, of which the first is wrong", len(got))
}
