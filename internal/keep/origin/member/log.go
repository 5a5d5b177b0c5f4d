package member

import (
	"encoding/json"
	"expvar"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// rereads is how often a running etcd's file must fail to be called damaged. One read may meet a write, or a file's replacement.
const rereads = 3

// lastSnapshot gives the place from which etcd would read its log.
func lastSnapshot(dir string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("%s has lost its beginning", dir)
	}
	return snapshots[len(snapshots)-1], nil
}

// raftLog is etcd's log from its last snapshot on.
type raftLog struct {
	cluster, node uint64
	state         *raftpb.HardState
	snapshot      *walpb.Snapshot
	entries       []*raftpb.Entry
}

func (l raftLog) end() admit.LogEnd {
	if len(l.entries) == 0 {
		return admit.LogEnd{Term: l.snapshot.GetTerm(), Index: l.snapshot.GetIndex()}
	}
	last := l.entries[len(l.entries)-1]
	return admit.LogEnd{Term: last.GetTerm(), Index: last.GetIndex()}
}

// readLog reads etcd's log and checks its checksums. It takes no lock, so etcd may be running.
func (f folder) readLog() (_ raftLog, err error) {
	defer catchPanic(&err)
	dir := datadir.ToWALDir(f.etcd())
	latest, err := lastSnapshot(dir)
	if err != nil {
		return raftLog{}, err
	}
	log, err := wal.OpenForRead(zap.NewNop(), dir, latest)
	if err != nil {
		return raftLog{}, err
	}
	defer log.Close()
	header, hardState, entries, err := log.ReadAll()
	if err != nil {
		return raftLog{}, err
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(header, &metadata)
	return raftLog{cluster: metadata.GetClusterID(), node: metadata.GetNodeID(), state: hardState, snapshot: latest, entries: entries}, err
}

// unbegun reports whether etcd has no log, or was stopped before the first members were committed in it.
func (f folder) unbegun() bool {
	if !f.hasLog() {
		return true
	}
	log, err := f.readLog()
	return err == nil && log.state.GetCommit() == 0 && log.snapshot.GetIndex() == 0
}

// checkLog gives etcd's log, if that is the log which the state remembers.
func (f folder) checkLog(s state) (raftLog, error) {
	if s.Phase == admit.Pledged && !f.hasLog() {
		return raftLog{}, nil
	}
	log, err := f.readLog()
	end := log.end()
	switch {
	case err != nil:
		return log, fmt.Errorf("etcd's log: %w", err)
	case s.Cluster != 0 && log.cluster != s.Cluster:
		return log, fmt.Errorf("etcd's log is of cluster %x, not %x", log.cluster, s.Cluster)
	case end.Index < s.Applied:
		return log, errShortLog(end, s.Applied)
	}
	return log, nil
}

// checkLiveLog is checkLog for a running etcd, whose files must also have all that its memory has.
func (f folder) checkLiveLog(s state, live *running) (raftLog, error) {
	reached, err := live.logEnd()
	if err != nil { // The memory is being cut short or compacted, and the next check has it.
		return f.checkLog(s)
	}
	log, err := f.checkLog(s)
	if err == nil && log.end().Index < reached.Index && !log.replaces(reached, live) {
		err = errShortLog(log.end(), reached.Index)
	}
	return log, err
}

// replaces reports whether the files end early because a later leader has overwritten uncommitted entries. The memory
// follows only after the sync, however long that takes. Files that have lost their end agree with the memory as far as
// they go, or else have not heard of a later term.
func (l raftLog) replaces(reached admit.LogEnd, live *running) bool {
	end := l.end()
	term, err := live.log.Term(end.Index)
	return err == nil && term != end.Term && max(end.Term, l.state.GetTerm()) > reached.Term
}

func errShortLog(end admit.LogEnd, reached uint64) error {
	return fmt.Errorf("etcd's log ends at entry %d, and had reached %d", end.Index, reached)
}

// ownLog reads this node's log, whether or not etcd runs.
func (s *surveyor) ownLog() (raftLog, error) {
	defer s.disk.Begin()()
	live := s.live.Load()
	if live == nil {
		return s.folder.checkLog(s.self.saved())
	}
	return s.auditLog(live)
}

// auditLog checks the log of a running etcd, which never reads it again by itself.
func (s *surveyor) auditLog(live *running) (log raftLog, err error) {
	for range rereads {
		log, err = s.folder.checkLiveLog(s.self.saved(), live)
		if err == nil || shortage(err) {
			return log, err
		}
	}
	err = fmt.Errorf("%w: %w", ErrDamaged, err)
	live.ledger.fail(err)
	return log, err
}

// acknowledgedBy gives the last entry that a node has told this one it has, or 0 if this one does not
// lead. etcd shows that only in a variable for debugging.
func (live *running) acknowledgedBy(node peer.Peer) uint64 {
	var status struct {
		ID       string
		Progress map[string]struct{ Match uint64 }
	}
	err := json.Unmarshal([]byte(expvar.Get("raft.status").String()), &status)
	if err != nil || status.ID != live.server.Server.MemberID().String() {
		return 0
	}
	for _, member := range live.server.Server.Cluster().Members() {
		if slices.Contains(member.PeerURLs, node.URL) {
			return status.Progress[member.ID.String()].Match
		}
	}
	return 0
}

// catchPanic is deferred around etcd, which panics on some damaged files.
func catchPanic(err *error) {
	cause := recover()
	if cause != nil {
		*err = fmt.Errorf("etcd: %v", cause)
	}
}
