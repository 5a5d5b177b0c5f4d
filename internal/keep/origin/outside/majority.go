package outside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// With the embedded etcd, "etcd answers" means that a majority of the nodes is there, and agrees on the history.
// These rules make it mean the same here:
//
//  1. A write returns only once a majority has synced it in their marks (awaitNoted).
//  2. A connection is used only once etcd is known to have all that any majority has noted (verify). A folder may have been put
//     back along with etcd. So that takes every node, a majority that has stayed running, or one whose connection has lasted.
//  3. A call is made only if a majority has found etcd whole within agreementLife (mayCall).
//  4. An empty folder is of no majority until it has joined, which takes a majority without it (mayJoin).

// agreementLife outlasts a few lost questions.
const agreementLife = 3 * time.Second

var errUnsynced = errors.New("no majority of origin nodes has synced how far etcd has got")

var errDisksLag = errors.New("waiting for the disks of")

var errEmptyFolder = errors.New("this node's folder is empty, and etcd holds a cluster that has served from others")

const emptyRemedy = "If most folders are lost, go on from what is left with roadside salvage --etcd. " +
	"To restore from a backup, or for a new cluster, stop every node and delete etcd's keys under " + Prefix

func (s *session) isVerified() bool {
	verified := s.verified.Load()
	return verified > 0 && verified == s.connections.Load()
}

// verify clears the present connections, if the answers since they were made show that etcd is whole.
func (s *session) verify() {
	connections, answers := s.connections.Load(), s.poll.all()
	own := answers[s.config.Group.Self]
	if own.err != nil || own.connections != connections {
		return
	}
	var reports []report
	for _, a := range answers {
		if a.err == nil && a.connections == connections && a.Era == own.Era {
			reports = append(reports, a.report)
		}
	}
	if s.config.showWhole(own.Era, reports) {
		s.verified.Store(connections)
	}
}

// showWhole reports whether some nodes' reports rule out that another has seen more.
func (c *Config) showWhole(era uint32, reports []report) bool {
	witnesses := 0
	for _, r := range reports {
		if r.Verified {
			return true
		}
		// A bucket shows by itself whether there has been a cluster.
		if r.Sure && r.Seen.Era > 0 || era == 0 && c.Bucket {
			witnesses++
		}
	}
	return witnesses >= c.Group.Majority() || len(reports) == len(c.Group.All) || c.restores(era)
}

// restores reports whether the node has yet to load a backup. The operator has given up what the others have seen.
func (c *Config) restores(era uint32) bool { return era == 0 && c.Restored > 0 }

// hasMajority reports whether one has noted all that etcd had at a time.
func (s *session) hasMajority(since time.Time) bool {
	era, counted := s.marks.get().Era, 0
	for _, a := range s.poll.all() {
		if a.countsSince(since) && a.Era == era {
			counted++
		}
	}
	return s.isVerified() && (counted >= s.config.Group.Majority() || s.config.restores(era))
}

// mayJoin reports whether an empty folder can get every acknowledged object from the others.
func (s *session) mayJoin() bool {
	era := s.marks.get().Era
	if !s.config.Folder.Empty() || era == 0 || s.inspected.Load() != era || !s.isVerified() {
		return false
	}
	return s.served.Load() != era || s.hasMajority(time.Now().Add(-agreementLife))
}

// mayCall returns nil if the node may use etcd now, and otherwise the reason.
func (s *session) mayCall() error {
	since := time.Now().Add(-agreementLife)
	if doubt := s.unnoted.Load(); doubt != nil && doubt.After(since) {
		since = *doubt
	}
	return s.agreedSince(since)
}

func (s *session) agreedSince(since time.Time) error {
	err := cmp.Or(s.ended(), s.rivals.waiting())
	switch {
	case err != nil:
		return err
	case s.marks.hangs():
		return errDiskHangs
	case s.hasMajority(since) && (s.marks.get().Era == 0 || !s.config.Folder.Empty()):
		return nil
	}
	return s.explainWait(since)
}

// explainWait says what keeps each node from being counted.
func (s *session) explainWait(since time.Time) error {
	answers, self := s.poll.all(), s.config.Group.Self
	own := answers[self]
	if own.err != nil {
		return own.err
	}
	var words []string
	for _, node := range s.config.Group.Others() {
		a := answers[node]
		if a.err != nil {
			words = append(words, a.err.Error())
		} else if a.Verified && !a.Counts {
			words = append(words, node.Name+": its folder is empty")
		} else if a.askedAt.Before(since) {
			words = append(words, node.Name+": no answer")
		}
	}
	wait := "no majority of origin nodes has checked etcd"
	if own.Era == 0 {
		wait = "etcd is empty, and a new cluster waits for all its nodes"
	}
	if len(words) > 0 {
		wait += " (" + strings.Join(words, "; ") + ")" + s.remedyFor(answers)
	} else {
		wait = "checking etcd"
	}
	if s.config.Folder.Empty() && own.Era > 0 && s.served.Load() == own.Era && !s.hasMajority(since) {
		return fmt.Errorf("%w: %s. %s", errEmptyFolder, wait, emptyRemedy)
	}
	return errors.New(wait)
}

// remedyFor is empty unless a majority has answered, and can't vouch for its own folders.
func (s *session) remedyFor(answers map[peer.Peer]answer) string {
	marked := 0
	for _, a := range answers {
		if a.err == nil && a.Seen.Era > 0 {
			marked++
		}
	}
	if s.isVerified() || marked < s.config.Group.Majority() {
		return ""
	}
	remedy := ". A start takes every node, since etcd and a folder may have been put back together. Start the absent one, on an empty folder " +
		"if it is gone for good. If it is stopped, and nothing was put back from a copy, start the others with --trust-disk"
	if s.trust.isIgnored {
		remedy += ". " + admit.TrustIgnored
	}
	return remedy
}

// awaitNoted returns nil once a majority has noted all that etcd has now, and has synced that up to a revision.
func (s *session) awaitNoted(ctx context.Context, revision int64) error {
	now := time.Now()
	return s.await(ctx, func() error { return cmp.Or(s.agreedSince(now), s.synced(revision)) })
}

func (s *session) synced(revision int64) error {
	synced := 0
	var lagging []string
	for node, a := range s.poll.all() {
		switch {
		case a.err != nil || !a.Counts || a.Seen.Revision < revision:
		case a.Unsynced == 0 || a.Unsynced > revision:
			synced++
		default:
			lagging = append(lagging, node.Name)
		}
	}
	switch {
	case synced >= s.config.Group.Majority():
		return nil
	case len(lagging) == 0:
		return errUnsynced
	}
	slices.Sort(lagging)
	return fmt.Errorf("%w: %w %v", errUnsynced, errDisksLag, lagging)
}

// awaitVerified returns nil once all that has come so far is known to be of the session's history.
func (s *session) awaitVerified(ctx context.Context) error {
	return s.await(ctx, func() error {
		if s.isVerified() {
			return s.ended()
		}
		return cmp.Or(s.mayCall(), errStarting)
	})
}

// await has the nodes asked until a condition holds, or ctx or the session ends.
func (s *session) await(ctx context.Context, condition func() error) error {
	if condition() == nil {
		return nil
	}
	for began := time.Now(); ; {
		changed := s.poll.next()
		err := condition()
		if err == nil || s.ended() != nil {
			return err
		}
		s.poll.hurry(began)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
