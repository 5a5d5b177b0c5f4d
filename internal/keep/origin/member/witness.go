package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	pathReport = "/peer/v1/report"
	pathRejoin = "/peer/v1/rejoin"

	beatEvery = 500 * time.Millisecond
	// answerWait is how long a peer gets to report, and etcd to reach a majority.
	answerWait = time.Second
	// marksPerEntry is how many marks a node can raise while the log stands still: 97 days' worth.
	marksPerEntry = 1 << 24
)

var errStopped = wire.Errorf(http.StatusServiceUnavailable, "etcd is not running here")

// Routes adds what other nodes call. Only they may get through protect.
func (m *Member) Routes(mux *http.ServeMux, protect func(http.Handler) http.Handler) {
	mux.Handle("POST "+pathReport, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.answer)))
	mux.Handle("POST "+pathRejoin, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.readmit)))
	mux.Handle("POST "+pathDigest, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, func(r *http.Request, revision int64) (digest, error) {
		return m.checker.digest(r.Context(), revision)
	})))
	mux.Handle("POST "+pathTerm, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.serveTerm)))
	mux.Handle("POST "+pathDisk, protect(wire.Query(wire.CBOR, m.diskWatch.serveDisk)))
	etcd := protect(wire.Handler(m.passToEtcd))
	for _, path := range []string{"/raft", "/raft/", "/members/", "/leases", "/leases/", "/downgrade/"} {
		mux.Handle(path, etcd)
	}
	mux.Handle("/members", protect(wire.Handler(m.serveMembers)))
	mux.Handle("/version", protect(wire.Handler(m.serveVersion)))
	mux.Handle(pathSnapshot, protect(m.checker.vetSnapshots(wire.Handler(m.passToEtcd))))
	mux.Handle("POST "+pathAudit, protect(wire.Query(wire.CBOR, m.checker.vouch)))
}

// answer gives this node's report. To a node that asks as a stopped one, it also shows what this one holds now.
func (m *Member) answer(request *http.Request, from admit.Report) (admit.Report, error) {
	if from.IsTooOld {
		return admit.Report{}, errTooOld(from)
	}
	if m.diskWatch.diskHangs() {
		return admit.Report{}, errDiskHangs
	}
	m.self.witness(from)
	own := m.self.reportFor(from)
	if from.Running || !own.HasLog() {
		return own, nil
	}
	live := m.live.Load()
	if live != nil {
		own.Acknowledged = live.acknowledgedBy(m.surveyor.named(from.Name))
	}
	own.Quorum = own.Quorum && live != nil && m.showMajority(request.Context(), live) == nil
	if own.Quorum {
		return own, nil
	}
	log, err := m.surveyor.ownLog()
	if err != nil {
		return admit.Report{}, unavailable(err)
	}
	own.Log, own.Term = log.end(), log.state.GetTerm()
	return own, nil
}

// errTooOld keeps such a node from any report of this one, and so from any link, whichever of the two checks that.
func errTooOld(node admit.Report) error {
	return wire.Errorf(http.StatusServiceUnavailable, "%s %s", node.Name, version.TooOld)
}

// showMajority returns nil if this node has caught up with a majority since the call, in a way on which another may start.
func (m *Member) showMajority(ctx context.Context, live *running) error {
	if admit.NeedsWrite(len(m.Group.All)) {
		return live.commit(ctx)
	}
	return live.catchUp(ctx)
}

// beat raises the mark if this node is part of a majority, and tells the witnesses.
func (m *Member) beat(ctx context.Context, live *running) error {
	quorum := live.catchUp(ctx) == nil
	m.self.setStatus(func(s *status) { s.quorum = quorum })
	if quorum {
		m.self.setProblem("")
		m.self.endTrust()
		m.recordProgress(live)
	}
	return m.steer(ctx, live)
}

// renewMark is for a node that has made good what it may have forgotten. It takes the mark past any that
// an absent witness remembers, which would otherwise call a sound disk lost.
func (live *running) renewMark(s *state) {
	s.Mark = max(s.Mark, live.server.Server.AppliedIndex()*marksPerEntry)
}

func (m *Member) recordProgress(live *running) {
	behind := m.self.links().Behind()
	err := m.self.save(func(s *state) {
		if behind {
			live.renewMark(s)
		}
		s.Mark++
		s.Starts = 0
		s.Spend(m.self.trustDisk, m.self.trustWord)
		s.Applied = live.server.Server.AppliedIndex()
		s.Checksum = live.ledger.checksum()
	})
	if err != nil {
		m.Log.Error("can't record this node's progress", "error", err)
	}
}

// recordLastWrites brings the checksum up to the moment at which the node stops.
func (m *Member) recordLastWrites(live *running) {
	total := live.ledger.checksum()
	if total.Revision == 0 {
		return
	}
	err := m.self.save(func(s *state) { s.Checksum = total })
	if err != nil {
		m.Log.Warn("can't record this node's last writes", "error", err)
	}
}

// beatPause is short while a pair is made or ended, since a fault that falls between costs an outage.
func (m *Member) beatPause() time.Duration {
	if m.self.links().Stage.Settled() {
		return beatEvery
	}
	return retryPause
}

func (m *Member) keepBeating(ctx context.Context, live *running) error {
	for pause.For(ctx, m.beatPause()) {
		err := m.checkFiles()
		if err == nil {
			err = m.beat(ctx, live)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFiles notices a folder that was emptied or rolled back under the running node, whose writes
// then go to files that no restart would find. The next beat rewrites a state that is only damaged.
func (m *Member) checkFiles() error {
	defer m.disk.Begin()()
	want := m.self.saved().Mark
	onDisk, readErr := m.folder.read()
	rolledBack := readErr == nil && onDisk.Name != "" && onDisk.Mark < want
	_, err := os.Stat(datadir.ToWALDir(m.folder.etcd()))
	if rolledBack || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the files in %s were removed or replaced while the node ran: start it again", m.Dir)
	}
	return nil
}
