package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	// logWait is how long a peer gets for a report with its log. It may wait for a majority in vain,
	// and then read its whole log, which takes about 0.2 s at its usual length.
	logWait = 3 * answerWait
	// goneAfter is how long a node must be silent before the other two pair. Until then, a crash of one
	// of them is an outage. After it, so is a failure of one at the moment when the silent one returns.
	goneAfter = 10 * time.Second
)

// roll remembers who has answered.
type roll struct {
	mu    sync.Mutex
	heard []string
	// missedSince is when the present run of surveys began in which some node did not answer.
	missedSince time.Time
}

func (r *roll) present() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard
}

// take notes a survey, and gives the time for which some node has been absent.
func (r *roll) take(v admit.View) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	var heard []string
	for _, node := range v.Heard {
		heard = append(heard, node.Name)
	}
	if r.missedSince.IsZero() || !slices.Equal(heard, r.heard) {
		r.missedSince = v.Now
	}
	r.heard = heard
	return v.Now.Sub(r.missedSince)
}

// surveyor swaps reports with the peers, and gives the view that package admit decides by.
type surveyor struct {
	disk     *diskcall.Timer
	folder   folder
	group    peer.Group
	live     *atomic.Pointer[running]
	log      *slog.Logger
	roll     *roll
	succeeds int64
	times    *clockWatch
	self     *selfRecord
}

// survey swaps reports with every other node. With logs, it asks as a stopped node does.
func (s *surveyor) survey(ctx context.Context, logs bool) admit.View {
	own := s.self.report()
	v := admit.View{Self: &own, First: s.group.Self == s.group.All[0], Succeeds: s.succeeds}
	question := own
	question.Running = !logs
	others := s.group.Others()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := peer.Ask(others, func(node peer.Peer) (admit.Report, error) { return s.swap(ctx, node, question) })
	refused := false
	for range others {
		answer := <-answers
		// The third of a pair is most likely silent, and waiting for its log would lengthen a restart.
		if answer.Value.Links.Partner == own.Name {
			time.AfterFunc(answerWait, cancel)
		}
		if answer.Err == nil {
			v.Heard = append(v.Heard, &answer.Value)
			continue
		}
		v.Absent = append(v.Absent, answer.From.Name)
		refused = refused || errors.Is(answer.Err, syscall.ECONNREFUSED)
		s.log.Debug("no report", "error", answer.Err)
	}
	slices.SortFunc(v.Heard, func(a, b *admit.Report) int { return cmp.Compare(a.Name, b.Name) })
	slices.Sort(v.Absent)
	v.Now = time.Now()
	absence := s.roll.take(v)
	v.Gone = refused || absence > goneAfter
	return v
}

// surveyLogs gives a view in which the logs can be compared. It fails only if this node's own can't be read.
func (s *surveyor) surveyLogs(ctx context.Context) (admit.View, error) {
	v := s.survey(ctx, true)
	if !v.Self.HasLog() {
		return v, nil
	}
	log, err := s.ownLog()
	v.Self.Log = log.end()
	return v, err
}

func (s *surveyor) swap(ctx context.Context, node peer.Peer, own admit.Report) (admit.Report, error) {
	patience := answerWait
	if !own.Running {
		patience = logWait
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := s.times.read().Uptime
	r, err := peer.Call[admit.Report](ctx, s.group, node, pathReport, own)
	disagree := errors.Is(err, peer.ErrWrongNode) || wire.Status(err) == http.StatusMisdirectedRequest
	if err == nil && (r.Name != node.Name || !slices.Equal(r.Nodes, own.Nodes)) {
		err = fmt.Errorf("%s calls itself %s of %v, not %s of %v", node.URL, r.Name, r.Nodes, node.Name, own.Nodes)
		disagree = true
	}
	if err == nil && r.IsTooOld {
		err, disagree = errTooOld(r), true
	}
	if disagree {
		s.log.Warn("the nodes' settings disagree", "error", err)
	}
	if err == nil {
		s.self.witness(r)
		s.times.hear(r, asked)
	}
	return r, err
}

func (s *surveyor) named(name string) peer.Peer {
	for _, node := range s.group.All {
		if node.Name == name {
			return node
		}
	}
	return peer.Peer{Name: name}
}
