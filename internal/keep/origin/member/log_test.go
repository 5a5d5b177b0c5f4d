package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// entriesOf has one entry of each term, from the first index on.
func entriesOf(first uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for i, term := range terms {
		entries = append(entries, &raftpb.Entry{Index: new(first + uint64(i)), Term: new(term)})
	}
	return entries
}

func TestALogThatANewLeaderShortensIsNotTakenForDamaged(t *testing.T) {
	remembered := entriesOf(1, 1, 1, 3, 3, 3, 3)
	for name, test := range map[string]struct {
		term      uint64
		saved     [][]*raftpb.Entry
		applied   uint64
		isDamaged bool
	}{
		"as in memory":                        {term: 3, saved: [][]*raftpb.Entry{remembered}},
		"overwritten by a new leader":         {term: 4, saved: [][]*raftpb.Entry{remembered, entriesOf(4, 4)}},
		"overwritten with its older entries":  {term: 4, saved: [][]*raftpb.Entry{remembered, entriesOf(3, 2)}},
		"overwritten before what was applied": {term: 4, saved: [][]*raftpb.Entry{remembered, entriesOf(4, 4)}, applied: 5, isDamaged: true},
		"with its end lost":                   {term: 3, saved: [][]*raftpb.Entry{remembered[:4]}, isDamaged: true},
		"with its end lost in a later term":   {term: 4, saved: [][]*raftpb.Entry{remembered[:4]}, isDamaged: true},
		"with an overwriting lost":            {term: 2, saved: [][]*raftpb.Entry{entriesOf(1, 1, 1, 2)}, isDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := folder(t.TempDir())
			files, err := wal.Create(zap.NewNop(), datadir.ToWALDir(f.etcd()), nil)
			require.NoError(t, err)
			defer files.Close()
			for _, entries := range test.saved {
				require.NoError(t, files.Save(&raftpb.HardState{Term: new(test.term), Commit: new(uint64(2))}, entries))
			}
			live := &running{log: raft.NewMemoryStorage()}
			require.NoError(t, live.log.Append(remembered))
			_, err = f.checkLiveLog(state{Applied: test.applied}, live)
			if test.isDamaged {
				require.ErrorContains(t, err, "etcd's log ends at entry")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
