package store

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/offer/disk"
)

func TestKnownIssueADeadSectorUnderTheStampStopsFilling(t *testing.T) {
	fs := &wornDisk{FS: &disk.Model{}, name: dataName}
	s := open(t, fs, 1e6)
	fs.dead = []int64{int64(stampBlock.first)}
	fillInRounds(s, 20, blockBytes, 8)
	known.Bug(t, len(s.Copies()) == 20, "%d of 20 chunks are stored", len(s.Copies()))
}
