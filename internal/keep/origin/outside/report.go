package outside

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	pathReport = "/peer/v1/witness/report"
	pathRun    = "/peer/v1/witness/run"

	maxQuestionBytes = 1 << 10
	// askEvery is the time between two questions to a node that nobody waits for.
	askEvery = 500 * time.Millisecond
	// askAgainAfter follows an answer that does not count yet.
	askAgainAfter = 50 * time.Millisecond
	// answerWait lets a node say that etcd gives it no answer.
	answerWait = callWait + time.Second
)

// question names the process that asks for a report.
type question struct{ Node, Run string }

// A report is a node's word that, after it was asked, it found in etcd all that it has ever seen.
type report struct {
	// Era is etcd's, and Seen the node's mark. An empty folder has seen nothing.
	Era  uint32
	Seen progress
	// Verified is set if the node knows that this etcd has every acknowledged write.
	Verified bool
	// Sure is set if Seen has not been rolled back: the process has caught up, or has the operator's word.
	Sure bool
	// Counts is set if it has written down how far etcd has got, and its folder is one of the cluster's.
	Counts bool
	// Unsynced is the first revision of Seen that a power cut would make it forget, or 0.
	Unsynced int64
}

// Routes adds those that the other nodes call, behind a guard that admits only them.
func (w *Witness) Routes(mux *http.ServeMux, guard func(http.Handler) http.Handler) {
	mux.Handle("POST "+pathRun, guard(wire.Query(wire.CBOR, func(*http.Request) (string, error) { return w.run, nil })))
	mux.Handle("POST "+pathReport, guard(wire.Endpoint(wire.CBOR, maxQuestionBytes, func(r *http.Request, from question) (report, error) {
		answer, err := w.reportTo(r.Context(), from)
		if err != nil {
			return answer, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
		return answer, nil
	})))
}

func (w *Witness) reportTo(ctx context.Context, from question) (report, error) {
	s, err := w.current()
	if err != nil {
		return report{}, err
	}
	err = w.callers.recognise(ctx, w.config.Group, from.Node, from.Run)
	if err != nil {
		return report{}, err
	}
	return s.report(ctx)
}

func (s *session) report(ctx context.Context) (report, error) {
	verifiedAt, isSure := s.verified.Load(), s.hasCaughtUp.Load() || s.trust.holds()
	now, err := s.check(ctx)
	if err == nil {
		err = s.inspect(ctx, now.Era)
	}
	if err != nil {
		return report{}, err
	}
	verified := verifiedAt == s.connections.Load()
	counts := verified && (now.Era == 0 || !s.config.Folder.Empty())
	answer := report{Era: now.Era, Seen: s.marks.get().progress, Verified: verified, Sure: isSure, Counts: counts}
	answer.Unsynced = s.marks.unsynced(answer.Seen)
	return answer, s.marks.awaitWritten(ctx)
}

// inspect ends a node that does not belong in an era, and keeps s.served up to date while the folder is empty.
func (s *session) inspect(ctx context.Context, era uint32) error {
	if era == 0 || s.inspected.Load() == era && !s.config.Folder.Empty() {
		return nil
	}
	ctx, cancel := ungated(ctx)
	defer cancel()
	served, err := s.config.Folder.Inspect(ctx, s.etcd, era)
	if served {
		s.served.Store(era)
	}
	if err == nil {
		s.inspected.Store(era)
	} else if !errors.Is(err, catalogue.ErrRetry) {
		s.end(err)
	}
	return err
}

// keepAsking keeps one node's answer in the poll up to date, until ctx ends. One question is out at a time, so a
// node that is paused holds up nothing but this loop, and writes that come together share the next question.
func (s *session) keepAsking(ctx context.Context, node peer.Peer) {
	for ctx.Err() == nil {
		next := answer{askedAt: time.Now(), connections: s.connections.Load()}
		next.report, next.err = s.ask(ctx, node)
		s.poll.record(node, next)
		s.verify()
		if node == s.config.Group.Self && s.mayJoin() {
			s.config.Folder.Join()
		}
		s.poll.wake()
		if next.err != nil || !next.Counts {
			pause.For(ctx, askAgainAfter)
		}
		if s.mayCall() == nil {
			s.poll.rest(ctx, node, askEvery)
		} else {
			s.poll.rest(ctx, node, askAgainAfter)
		}
	}
}

func (s *session) ask(ctx context.Context, node peer.Peer) (report, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if node == s.config.Group.Self {
		return s.report(ctx)
	}
	verified := s.isVerified()
	theirs, err := peer.Call[report](ctx, s.config.Group, node, pathReport, question{Node: s.config.Group.Self.Name, Run: s.run})
	if err != nil || verified {
		return theirs, err
	}
	// The two may have been given different etcds, such as the cluster's own and an old copy.
	here, err := s.read(ctx, node.Name)
	if err == nil && (here.Era != theirs.Era || !here.covers(theirs.Seen)) {
		err = fmt.Errorf("%s: it has seen what this node's etcd lacks: check --etcd", node.Name)
	}
	return theirs, err
}
