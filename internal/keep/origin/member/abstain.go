package member

import (
	"errors"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// abstain keeps a stopped etcd from voting or standing in any term up to the given one, unless its log has a
// vote there. A disk that was rolled back may have lost one that is still on its way to a candidate.
func (f folder) abstain(term uint64) error {
	log, err := f.readLog()
	if err != nil || log.state.GetTerm() > term || log.state.GetTerm() == term && log.state.GetVote() != 0 {
		return err
	}
	return rewriteState(datadir.ToWALDir(f.etcd()), func(state *raftpb.HardState, _ []*raftpb.Entry) {
		state.Term, state.Vote = &term, &log.node
	})
}

// rewriteState appends Raft's state, with a change, to a stopped etcd's log.
func rewriteState(dir string, change func(*raftpb.HardState, []*raftpb.Entry)) (err error) {
	defer catchPanic(&err)
	// A power cut may have torn the last record. Whatever else is wrong shows below.
	wal.Repair(zap.NewNop(), dir)
	latest, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	log, err := wal.Open(zap.NewNop(), dir, latest)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return err
	}
	change(state, entries)
	return errors.Join(log.Save(state, nil), log.Sync())
}
