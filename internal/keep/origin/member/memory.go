package member

import (
	"math"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// logInMemory gives the log that a running etcd goes by. An entry is there after it is synced, and before the
// node acknowledges it. The files can't stand in for it, since zeroes in them pass for the log's end.
func logInMemory(server *etcdserver.EtcdServer) (*raft.MemoryStorage, error) {
	return private[*raft.MemoryStorage](server, "r", "raftStorage")
}

// lastIndex gives the last entry that this node may have acknowledged.
func (live *running) lastIndex() uint64 {
	last, _ := live.log.LastIndex() // It never fails.
	return last
}

func (live *running) logEnd() (admit.LogEnd, error) {
	last := live.lastIndex()
	term, err := live.log.Term(last)
	return admit.LogEnd{Term: term, Index: last}, err
}

// unapplied gives the requests that are logged, and may not be in the database yet.
func (live *running) unapplied() (requests [][]byte, err error) {
	defer catchPanic(&err) // A new leader may cut the log short meanwhile.
	applied := live.server.Server.AppliedIndex()
	last := live.lastIndex()
	if last <= applied {
		return nil, nil
	}
	entries, err := live.log.Entries(applied+1, last+1, math.MaxUint64)
	for _, entry := range entries {
		requests = append(requests, entry.GetData())
	}
	return requests, err
}
