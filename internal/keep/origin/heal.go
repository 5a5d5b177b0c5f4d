package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// rootsAtOnce is how many roots are healed together. Small titles then share round trips and syncs.
	rootsAtOnce = 128
	// fetchesAtOnce is how many batches are on their way from the peers.
	fetchesAtOnce = 4
)

var (
	errNoCopy = errors.New("no node has a good copy: use roadside mend with a backup, or publish the title again")
	// errUnstored marks a failure of this node's own store. It says nothing of the other nodes' copies.
	errUnstored = errors.New("can't store its copies")
)

// shortfall is what a heal has left lacking.
type shortfall struct {
	// lost objects could be had from no node.
	lost map[title.Hash]bool
	// unstored ones were given up for storeErr.
	unstored int
	storeErr error
}

// heal copies from the peers whatever this node lacks.
func (m *maintainer) heal(ctx context.Context) {
	short := shortfall{lost: map[title.Hash]bool{}}
	var cause error
	unchecked := m.unchecked(slices.DeleteFunc(m.catalogue.Roots(m.name), m.backend.wasWhole))
	if len(unchecked) > 0 {
		m.shelf.Arrivals.Await(ctx)
	}
	for roots := range slices.Chunk(unchecked, rootsAtOnce) {
		lacking, err := m.healRoots(ctx, roots)
		err = m.blameOutage(ctx, err)
		if errors.Is(err, errUnstored) {
			short.unstored, short.storeErr = short.unstored+len(lacking), err
		} else {
			maps.Copy(short.lost, lacking)
			cause = cmp.Or(cause, err)
		}
	}
	before := m.lacks()
	m.shortfall.Store(&short)
	m.tellLosses(short.lost, unchecked)
	lostRoots := slices.DeleteFunc(slices.Clone(unchecked), func(root title.Hash) bool { return !short.lost[root] })
	m.shelf.JudgeLosses(ctx, setOf(lostRoots)) // This node may have to lead or publish without them.
	if len(short.lost) > 0 && len(short.lost) != len(before.lost) && ctx.Err() == nil {
		m.config.Log.Error("objects are missing here", "shelf", m.name, "objects", len(short.lost), "error", m.whyLost(ctx, short.lost, cause))
	}
	if short.unstored > 0 && short.unstored != before.unstored && ctx.Err() == nil {
		m.config.Log.Error("can't heal", "shelf", m.name, "objects", short.unstored, "error", short.storeErr)
	}
}

// whyLost gives a heal's failure, if it had one. Otherwise it asks after one of the objects, since a disk may only hang.
func (m *maintainer) whyLost(ctx context.Context, lost map[title.Hash]bool, failure error) error {
	if failure != nil {
		return failure
	}
	sample := slices.Collect(maps.Keys(lost))[0]
	return cmp.Or(m.shelf.ConfirmLost(ctx, sample), errNoCopy)
}

// lacks gives what the last heal left.
func (m *maintainer) lacks() shortfall { return *cmp.Or(m.shortfall.Load(), &shortfall{}) }

func (s shortfall) objects() int { return len(s.lost) + s.unstored }

// healRoots returns the objects that are still lacking, and notes the roots that lack none.
func (m *maintainer) healRoots(ctx context.Context, roots []title.Hash) (map[title.Hash]bool, error) {
	objects := make([]title.Chunk, len(roots))
	for i, root := range roots {
		objects[i].Hash = root
	}
	lacking, cause := m.fetchLacking(ctx, objects)
	leavesOf := map[title.Hash][]title.Chunk{}
	objects = nil
	for _, root := range roots {
		if lacking[root] && errors.Is(cause, replica.ErrSilent) { // A read of it would wait for that node.
			continue
		}
		leaves, err := m.leaves(ctx, root) // That also keeps an outline from hiding a lost manifest.
		if lacking[root] || errors.Is(err, errPurged) {
			continue
		}
		if err == nil && m.damageSeen {
			err = m.readIfDamaged(ctx, leaves)
		}
		if err != nil {
			lacking[root], cause = true, cmp.Or(cause, err)
			continue
		}
		leavesOf[root], objects = leaves, append(objects, leaves...)
	}
	lackingLeaves, err := m.fetchLacking(ctx, objects)
	var whole []title.Hash
	for root, leaves := range leavesOf {
		if !slices.ContainsFunc(leaves, func(c title.Chunk) bool { return lackingLeaves[c.Hash] }) {
			whole = append(whole, root)
		}
	}
	m.backend.foundWhole(ctx, whole)
	maps.Copy(lacking, lackingLeaves)
	return lacking, errors.Join(cause, err)
}

// readIfDamaged reads all of a title's chunks if one is lacking. They were written side by side, so
// damage to one has often reached others.
func (m *maintainer) readIfDamaged(ctx context.Context, chunks []title.Chunk) error {
	lacking, err := blob.Lacking(ctx, m.shelf.Store, chunks)
	if err != nil || len(lacking) == 0 {
		return err
	}
	return m.shelf.CheckHere(ctx, title.Hashes(chunks))
}

// fetchLacking stores those of the objects that this node lacks, and returns the ones that it could not.
func (m *maintainer) fetchLacking(ctx context.Context, objects []title.Chunk) (map[title.Hash]bool, error) {
	absent, err := blob.Lacking(ctx, m.shelf.Store, objects)
	if disk, local := m.shelf.Store.(*blob.Disk); local {
		absent = slices.DeleteFunc(absent, func(object title.Chunk) bool { return disk.ReadsAgain(ctx, object.Hash) })
	}
	if err != nil {
		absent = objects
	}
	lacking := make(map[title.Hash]bool, len(absent))
	for _, object := range absent {
		lacking[object.Hash] = true
	}
	if err != nil {
		return lacking, err
	}
	var mu sync.Mutex
	var fetchErr error
	// A batch that can't be stored, as on a full disk, stops the rest. One that can't be fetched doesn't.
	group, storing := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	lost := m.lacks().lost
	fetch := func(hashes []title.Hash) ([]title.Object, error) {
		if storing.Err() != nil || !lost[hashes[0]] {
			return m.shelf.Fetch(storing, hashes)
		}
		return m.shelf.FetchAgain(ctx, hashes)
	}
	// What was lost has batches of its own, or a silent node would hold up the rest for its sake.
	again := slices.DeleteFunc(slices.Clone(absent), func(object title.Chunk) bool { return !lost[object.Hash] })
	fresh := slices.DeleteFunc(slices.Clone(absent), func(object title.Chunk) bool { return lost[object.Hash] })
	for _, batch := range slices.AppendSeq(slices.Collect(title.Batches(fresh)), title.Batches(again)) {
		group.Go(func() error {
			found, err := fetch(title.Hashes(batch))
			if storing.Err() != nil {
				return storing.Err()
			}
			if err := m.shelf.Store.Put(storing, found); err != nil {
				return fmt.Errorf("%s %w: %w", m.group.Self.Name, errUnstored, err)
			}
			m.metrics.healed.Add(float64(len(found)))
			mu.Lock()
			defer mu.Unlock()
			for _, object := range found {
				delete(lacking, object.Hash)
			}
			fetchErr = cmp.Or(fetchErr, err)
			return nil
		})
	}
	err = group.Wait()
	return lacking, cmp.Or(err, fetchErr)
}

// blameOutage marks a heal's failure as the store's own while the whole bucket can't be read, which loses nothing.
// What a bucket refuses while it gives its owner's note has to be mended.
func (m *maintainer) blameOutage(ctx context.Context, err error) error {
	if err == nil || m.config.S3 == nil || errors.Is(err, errUnstored) {
		return err
	}
	_, outage := m.stores.bucket().Note(ctx, noteOwner)
	if outage == nil {
		return err
	}
	return fmt.Errorf("%s %w, or tell which it has: %w", m.group.Self.Name, errUnstored, outage)
}
