package member

import (
	"cmp"
	"encoding/json"
	"expvar"
	"fmt"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"velmora.example/roadside.git/internal/origin/peer"
)

// logReads is how often a log must fail to be called damaged. One read may meet a write, or the deletion of an old segment.
const logReads = 3

// logEnd is the last entry of a Raft log. The log that ends later holds all that was committed in the other.
type logEnd struct {
	Term, Index uint64
}

func (e logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// readLogEnd reads etcd's log and checks its checksums. It takes no lock, so etcd may be running.
func (f folder) readLogEnd() (end logEnd, err error) {
	defer catchPanic(&err)
	dir := datadir.ToWALDir(f.etcd())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return logEnd{}, fmt.Errorf("etcd's log: %w", err)
	}
	if len(snapshots) == 0 {
		return logEnd{}, fmt.Errorf("etcd's log in %s has lost its beginning", dir)
	}
	latest := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, latest)
	if err != nil {
		return logEnd{}, fmt.Errorf("etcd's log: %w", err)
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return logEnd{}, fmt.Errorf("etcd's log: %w", err)
	}
	if len(entries) == 0 {
		return logEnd{Term: latest.GetTerm(), Index: latest.GetIndex()}, nil
	}
	last := entries[len(entries)-1]
	return logEnd{Term: last.GetTerm(), Index: last.GetIndex()}, nil
}

// checkLog is readLogEnd for a log that is known to have reached an entry.
func (f folder) checkLog(reached uint64) (logEnd, error) {
	end, err := f.readLogEnd()
	if err == nil && end.Index < reached {
		err = fmt.Errorf("etcd's log ends at entry %d, and had reached %d", end.Index, reached)
	}
	return end, err
}

// auditLog checks the log of a running etcd, which never reads it again by itself.
func (m *Member) auditLog(live *running) (end logEnd, err error) {
	for range logReads {
		end, err = m.folder.checkLog(m.saved().Applied)
		if err == nil || shortage(err) {
			return end, err
		}
	}
	err = fmt.Errorf("%w: %w", ErrDamaged, err)
	live.ledger.fail(err)
	return end, err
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

// catchPanic is deferred around etcd and bbolt, which panic on some damaged files.
func catchPanic(err *error) {
	cause := recover()
	if cause != nil {
		*err = fmt.Errorf("etcd: %v", cause)
	}
}
