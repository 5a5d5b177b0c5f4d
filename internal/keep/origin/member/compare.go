package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	pathDigest = "/peer/v1/digest"
	// compareEvery is the time between two checks of the database. Each reads all of it, so more
	// often would take time from requests, and less often would leave damage unmended for longer.
	compareEvery = 10 * time.Second
	// A database of over recordsPerCheck gets as much more time, up to slowestCheck, so an idle node's work does not grow with it.
	recordsPerCheck = 25_000
	slowestCheck    = 3 * compareEvery
	// confirmedFor is how long a check vouches for the database after the next is due, so that one which hangs leaves no good verdict.
	confirmedFor = 3 * compareEvery
	// A busy peer gets compareWait to read its database, and peerSlowness times what this node took for its own.
	compareWait  = 3 * time.Second
	peerSlowness = 4
)

var (
	errUnconfirmed = errors.New("this node's metadata is not confirmed")
	errDisputed    = errors.New("the nodes' metadata differ")
)

// digest sums up etcd's records and their history, up to a revision. It is empty for a revision
// that the node has never had.
type digest struct {
	Hash      uint32
	Compacted int64
	// Latest is the node's own revision.
	Latest int64
}

func (d digest) matches(other digest) bool {
	return d.Hash == other.Hash && d.Compacted == other.Compacted
}

// checker looks for damage in the running database: by itself, against the peers', and before a snapshot of it is taken in.
type checker struct {
	group    peer.Group
	live     *atomic.Pointer[running]
	log      *slog.Logger
	self     *selfRecord
	surveyor *surveyor
}

// digest catches up first. A revision of 0 means the latest.
func (c *checker) digest(ctx context.Context, revision int64) (d digest, err error) {
	err = c.withDatabase(ctx, func(ctx context.Context, live *running) error {
		d, err = c.readDigest(ctx, live, revision)
		return err
	})
	return d, err
}

func (c *checker) readDigest(ctx context.Context, live *running, revision int64) (digest, error) {
	err := live.catchUp(ctx)
	if err == nil {
		err = c.inspectRunning(live) // On a damaged page, HashByRev panics with a lock held.
	}
	if err != nil {
		return digest{}, unavailable(err)
	}
	hash, latest, err := hashAt(live.server.Server.KV(), revision)
	if err != nil && !errors.Is(err, mvcc.ErrFutureRev) && !errors.Is(err, mvcc.ErrCompacted) {
		return digest{}, unavailable(err)
	}
	return digest{Hash: hash.Hash, Compacted: hash.CompactRevision, Latest: latest}, nil
}

// hashAt reads the latest revision afresh. For that of a compaction, etcd would give the hash from before it.
func hashAt(store mvcc.KV, revision int64) (hash mvcc.KeyValueHash, latest int64, err error) {
	if revision == store.Rev() {
		hash, latest, err = store.HashStorage().HashByRev(0)
		if err != nil || latest == revision {
			return hash, latest, err
		}
	}
	return store.HashStorage().HashByRev(revision)
}

// compare returns nil only if a majority of nodes have the same database as this one. It compares
// twice before it finds a difference, since a compaction may fall between two nodes' answers.
func (c *checker) compare(ctx context.Context, live *running) error {
	err := c.compareOnce(ctx, live)
	if errors.Is(err, ErrDamaged) || errors.Is(err, errDisputed) {
		return c.compareOnce(ctx, live)
	}
	return err
}

func (c *checker) compareOnce(ctx context.Context, live *running) error {
	began, compacted := time.Now(), live.server.Server.KV().FirstRev()
	own, err := c.digest(ctx, 0)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnconfirmed, err)
	}
	ctx, cancel := context.WithTimeout(ctx, compareWait+peerSlowness*time.Since(began))
	defer cancel()
	others := c.group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (digest, error) {
		return peer.Call[digest](ctx, c.group, node, pathDigest, own.Latest)
	})
	votes := poll{majority: c.group.Majority(), agreed: 1}
	for range others {
		if votes.confirmed() {
			break
		}
		answer := <-answers
		// Catching up again shows a database that lacks its last revisions, and is the same before them.
		if answer.Err != nil || live.catchUp(ctx) != nil {
			votes.silent = append(votes.silent, answer.From.Name)
		} else if answer.Value.matches(own) && answer.Value.Latest <= live.server.Server.KV().Rev() {
			votes.agreed++
		} else {
			votes.dissent = append(votes.dissent, answer)
		}
	}
	// A compaction changes the digests. This node has caught up since each answer, and so has had any that a peer had.
	if !votes.confirmed() && live.server.Server.KV().FirstRev() != compacted {
		return fmt.Errorf("%w: etcd's history was compacted during the check", errUnconfirmed)
	}
	return votes.result()
}

// poll is what the nodes said of this one's database.
type poll struct {
	majority int
	agreed   int // this node included
	dissent  []peer.Answer[digest]
	silent   []string
}

func (p poll) confirmed() bool { return p.agreed >= p.majority }

func (p poll) result() error {
	if p.confirmed() {
		return nil
	}
	var names []string
	for _, answer := range p.dissent {
		names = append(names, answer.From.Name)
	}
	slices.Sort(names)
	slices.Sort(p.silent)
	switch {
	case len(names) >= p.majority && p.dissentersAgree():
		return fmt.Errorf("%w: it differs from that of %v", ErrDamaged, names)
	case len(names) > 0:
		return fmt.Errorf("stopped: %w: this node's is not that of %v, and no majority says which is right; no answer from %v",
			errDisputed, names, p.silent)
	}
	return fmt.Errorf("%w: no answer from %v", errUnconfirmed, p.silent)
}

// dissentersAgree reports whether a majority of nodes have one and the same other database.
func (p poll) dissentersAgree() bool {
	alike := map[digest]int{}
	for _, answer := range p.dissent {
		content := digest{Hash: answer.Value.Hash, Compacted: answer.Value.Compacted}
		alike[content]++
		if alike[content] >= p.majority {
			return true
		}
	}
	return false
}

// check audits the database and the log, and then compares the database with the peers'.
func (c *checker) check(ctx context.Context, live *running) error {
	err := live.ledger.audit(ctx)
	if err == nil {
		_, err = c.surveyor.auditLog(live)
	}
	if err == nil {
		err = c.compare(ctx, live)
	}
	var confirmed time.Time
	if err == nil {
		confirmed = time.Now().Add(live.restAfterCheck())
	}
	c.self.setStatus(func(s *status) { s.confirmed = confirmed })
	return err
}

func (live *running) restAfterCheck() time.Duration {
	live.ledger.mu.RLock()
	defer live.ledger.mu.RUnlock()
	return min(max(compareEvery, compareEvery*time.Duration(len(live.ledger.entries))/recordsPerCheck), slowestCheck)
}

// awaitConfirmed returns once the database has passed a check, or is known to be damaged.
func (c *checker) awaitConfirmed(ctx context.Context, live *running) error {
	for {
		err := c.check(ctx, live)
		if err == nil || errors.Is(err, ErrDamaged) {
			c.self.setDoubt("")
			return err
		}
		c.self.setDoubt(err.Error())
		if !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// keepChecking returns when ctx ends, or the node must stop answering. Silence is no cause for
// that, but the node does not count as healed until a check has passed again.
func (c *checker) keepChecking(ctx context.Context, live *running) error {
	for rest := live.restAfterCheck(); pause.For(ctx, rest); {
		err := c.check(ctx, live)
		if errors.Is(err, ErrDamaged) || errors.Is(err, errDisputed) {
			return err
		}
		rest = live.restAfterCheck()
		if err != nil && ctx.Err() == nil {
			c.log.Warn("can't check the metadata", "error", err)
			rest = answerWait
		}
	}
	return ctx.Err()
}
