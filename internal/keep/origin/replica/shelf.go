// Package replica spreads a store's objects over an origin's nodes: it writes to a majority,
// counts copies, and reads from peers what this node lacks.
package replica

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// backlogBytes is how far a slow peer may fall behind before it is left to heal.
	backlogBytes = 256 << 20
	// transferWait bounds the storing of one batch here, and the arrival of each MB of one.
	transferWait = time.Minute
	// countWait bounds a count of copies, and stragglerWait the wait for more than a majority's word.
	countWait     = 15 * time.Second
	stragglerWait = 250 * time.Millisecond
	// holderWait takes its place for objects that were acknowledged. The last node may be one of the two that have
	// them, and is slow on a full link. Giving it up has the publisher send them again.
	holderWait = 2 * time.Second
	// hedgeWait is how long one peer has to supply objects before the next is asked too.
	hedgeWait = time.Second
	// maxHashes is the most hashes in one request.
	maxHashes = 1 << 16
	// maxRead is the same for objects that must be read. At 3 MB each, a disk of 6.4 MB/s needs half of countWait.
	maxRead = 16
)

// evidence is what a node goes by when it counts its copies.
type evidence string

const (
	byIndex   evidence = "index"
	byReading evidence = "reading"
)

// Shelf is one node's store, together with the same store on its peers.
type Shelf struct {
	Store blob.Store
	// Damaged gets a value when a read finds a damaged copy here.
	Damaged chan struct{}
	// DamagedReads counts such reads.
	DamagedReads atomic.Int64
	Misses       Misses
	Arrivals     Arrivals
	Purges       Purges

	path   string
	group  peer.Group
	shared bool
	// peers are the other nodes, even where a shared store has left them out of group.
	peers []peer.Peer
	// detours are those that can read what this node is slow to. One that only serves reads through them anyway.
	detours []peer.Peer
	losses  atomic.Pointer[Losses]
	backlog map[peer.Peer]*semaphore.Weighted
	lags    map[peer.Peer]*lag
	intake  *Intake
	passes  passes
	// verdicts has the hashes that were confirmed to be lost.
	verdicts sync.Map
	// checking is held during a checkNewest.
	checking chan struct{}
	log      *slog.Logger
}

// New makes a shelf. A shared store is the same on every node, and keeps its own copies.
func New(name string, store blob.Store, shared bool, group peer.Group, log *slog.Logger) *Shelf {
	peers := group.Others()
	var detours []peer.Peer
	if group.Votes() {
		detours = peers
	}
	if shared {
		group.All = []peer.Peer{group.Self}
	}
	s := &Shelf{
		Store: store, Damaged: make(chan struct{}, 1), path: "/peer/v1/" + name, group: group, shared: shared, peers: peers, detours: detours,
		backlog: map[peer.Peer]*semaphore.Weighted{}, lags: map[peer.Peer]*lag{}, intake: NewIntake(), checking: make(chan struct{}, 1), log: log,
	}
	s.passes.read = func() error { return s.checkPacks((*blob.Disk).CheckAll) }
	for _, node := range group.All {
		s.backlog[node], s.lags[node] = semaphore.NewWeighted(backlogBytes), new(lag)
	}
	return s
}

// Put returns once the objects are synced on a majority of nodes. The other nodes' writes go on,
// so the objects' bytes must not change until recycle is called. After a failed write, which may
// still be reading them, it never is.
func (s *Shelf) Put(ctx context.Context, objects []title.Object, recycle func()) error {
	var size int64
	for _, object := range objects {
		size += int64(len(object.Data))
	}
	size = min(size, backlogBytes)
	purge := s.Purges.now()
	needed, enough := context.WithCancel(ctx)
	defer enough()
	answers := peer.Ask(s.group.All, func(node peer.Peer) (struct{}, error) {
		// Trying first matters: the majority may be in before this goroutine has run.
		if !s.backlog[node].TryAcquire(size) {
			if err := s.backlog[node].Acquire(needed, size); err != nil {
				return struct{}{}, err
			}
		}
		defer s.backlog[node].Release(size)
		if s.shared { // It has no peers to go on for, and no limit but silence.
			return struct{}{}, s.Store.Put(ctx, objects)
		}
		return struct{}{}, s.putOn(context.WithoutCancel(ctx), node, objects, purge)
	})
	stored, pending := 0, len(s.group.All)
	var failures []error
	for stored < s.group.Majority() && stored+pending >= s.group.Majority() {
		select {
		case answer := <-answers:
			if pending--; answer.Err == nil {
				stored++
			} else {
				failures = append(failures, answer.Err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if stored < s.group.Majority() {
		return putFailure(failures)
	}
	go func() {
		for range pending {
			if answer := <-answers; answer.Err == nil {
				stored++
			}
		}
		if stored == len(s.group.All) {
			recycle()
		}
	}()
	return nil
}

// putFailure gives the status of the cause that the publisher can do most about.
func putFailure(failures []error) error {
	status, all := http.StatusServiceUnavailable, errors.Join(failures...)
	for _, err := range failures {
		switch {
		case errors.Is(err, title.ErrWrongBytes) || wire.Status(err) == http.StatusBadRequest:
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		case wire.DiskFull(err):
			status = http.StatusInsufficientStorage
		}
	}
	return wire.Errorf(status, "can't store on a majority of origin nodes: %v", all)
}

func (s *Shelf) putOn(ctx context.Context, node peer.Peer, objects []title.Object, purge int64) error {
	if node == s.group.Self {
		defer s.Purges.ended(purge)
		ctx, cancel := context.WithTimeout(ctx, transferWait)
		defer cancel()
		if err := s.Store.Put(ctx, objects); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		return nil
	}
	resp, err := s.group.Send(ctx, node, http.MethodPost, fmt.Sprintf("%s?%s=%d", s.path+pathPut, queryPurge, purge), title.EncodeBatch(objects))
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// Sizes gives the size of each object that is on a majority of nodes, and blob.Absent for the
// rest. Copies on the nodes named in skip do not count. If too few nodes answer, its error is a 503.
func (s *Shelf) Sizes(ctx context.Context, hashes []title.Hash, skip []string) ([]int64, error) {
	return s.sizes(ctx, slices.Chunk(hashes, maxHashes), skip, byIndex, holderWait)
}

// CheckedSizes is Sizes, but counts only the copies that each node has just read and found whole.
func (s *Shelf) CheckedSizes(ctx context.Context, hashes []title.Hash, skip []string) ([]int64, error) {
	if s.shared { // It has no time limit.
		return s.sizes(ctx, slices.Chunk(hashes, maxHashes), skip, byReading, 0)
	}
	sizes, err := s.sizes(ctx, slices.Chunk(hashes, maxHashes), skip, byIndex, stragglerWait)
	for first := 0; err == nil && first < len(hashes); first += maxRead {
		end := min(first+maxRead, len(hashes))
		if slices.Max(sizes[first:end]) == blob.Absent { // A new title needs no more round trips.
			continue
		}
		var checked []int64
		checked, err = s.sizes(ctx, slices.Chunk(hashes[first:end], maxRead), skip, byReading, stragglerWait)
		copy(sizes[first:], checked)
	}
	return sizes, err
}

func (s *Shelf) sizesHere(ctx context.Context, hashes []title.Hash, by evidence) ([]int64, error) {
	if by != byReading {
		return s.Store.Sizes(ctx, hashes)
	}
	// The asker stops at a majority. The other nodes read on, to mend their copies too.
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), countWait)
	defer cancel()
	err := s.CheckHere(reading, hashes)
	if err != nil {
		return nil, err
	}
	return s.Store.Sizes(ctx, hashes)
}

func (s *Shelf) sizes(ctx context.Context, batches iter.Seq[[]title.Hash], skip []string, by evidence, patience time.Duration) (sizes []int64, err error) {
	nodes := slices.DeleteFunc(slices.Clone(s.group.All), func(node peer.Peer) bool {
		return slices.Contains(skip, node.Name) || s.shared && len(skip) > 0
	})
	if len(nodes) < s.group.Majority() {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "waiting for %v to finish a purge", skip)
	}
	count := s.count
	if s.shared {
		count = s.countShared
	}
	for some := range batches {
		found, err := count(ctx, nodes, some, by, patience)
		if err != nil {
			return nil, err
		}
		sizes = append(sizes, found...)
		wire.Progress(ctx)
	}
	return sizes, nil
}

// countShared takes as long as it must. A bucket may be slow, and its store ends a call that goes silent.
func (s *Shelf) countShared(ctx context.Context, _ []peer.Peer, hashes []title.Hash, by evidence, _ time.Duration) (sizes []int64, err error) {
	if by == byReading {
		err = s.CheckHere(ctx, hashes)
	}
	if err == nil {
		sizes, err = s.Store.Sizes(ctx, hashes)
	}
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "can't count copies in the bucket: %v", err)
	}
	return sizes, nil
}

// count waits with some patience for more than a majority's word, if that leaves an object absent.
func (s *Shelf) count(caller context.Context, nodes []peer.Peer, hashes []title.Hash, by evidence, patience time.Duration) ([]int64, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(caller), countWait)
	// To call the last request off at once would close its connection, and cost the next count a handshake.
	defer time.AfterFunc(stragglerWait, cancel)
	detach := context.AfterFunc(caller, cancel)
	defer detach()
	answers := peer.Ask(nodes, func(node peer.Peer) ([]int64, error) {
		if node == s.group.Self {
			return s.sizesHere(ctx, hashes, by)
		}
		return peer.Call[[]int64](ctx, s.group, node, s.path+pathSizes+"?"+queryEvidence+"="+string(by), hashes)
	})
	sizes, copies := slices.Repeat([]int64{blob.Absent}, len(hashes)), make([]int, len(hashes))
	var failures []error
	heard := 0
	for range nodes {
		answer := <-answers
		if answer.Err != nil || len(answer.Value) != len(hashes) {
			failures = append(failures, answer.Err)
			continue
		}
		for i, size := range answer.Value {
			if size == blob.Absent {
				continue
			}
			if copies[i]++; copies[i] == s.group.Majority() {
				sizes[i] = size
			}
		}
		if heard++; !slices.Contains(sizes, blob.Absent) {
			return sizes, nil
		} else if heard == s.group.Majority() {
			time.AfterFunc(patience, cancel)
		}
	}
	if heard < s.group.Majority() {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "can't count copies on a majority of origin nodes: %v", errors.Join(failures...))
	}
	return sizes, nil
}
