package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
)

// A sweep deletes all that the catalogue does not name. So a node works only on a bucket whose notes say that it
// is its own cluster's, and that it has seen no later catalogue.
const (
	// noteOwner is the identity of the bucket's cluster.
	noteOwner = "owner"
	// noteReached is that identity again, how many changes its catalogue has had at least, and its nodes' addresses.
	noteReached = "reached"
	// noteQuestion, at the end of that, asks whether the cluster is at work. A node answers by writing the note anew.
	noteQuestion = " ?"
	// noteEra is the last era that a restore or a salvage has begun there.
	noteEra = "era"

	// bucketLookEvery is the time between two checks of the bucket, and bucketLookWait the limit of one.
	bucketLookEvery = 2 * time.Second
	bucketLookWait  = 15 * time.Second
	// bucketWriteEvery is how soon an idle node finds that the bucket takes no writes.
	bucketWriteEvery = 30 * time.Second
	// crowdsRest lets enrolments share a write of the note, since some buckets take only one a second to a key.
	crowdsRest = time.Second
)

var (
	// ErrNoBucket is a node's Fault while the bucket fails it, which it may not do to the others.
	ErrNoBucket = errors.New("can't use the bucket")
	// errNoWrites is that of a bucket which has passed every check, but took no note, as at its quota. It may be read and freed.
	errNoWrites = errors.New("it takes no writes")
	// errUnmarked is that of a new bucket, until the cluster's first node has marked it.
	errUnmarked = errors.New("the bucket is not yet marked as this cluster's")
	// errNotOurs ends a node.
	errNotOurs = errors.New("this cluster must not use the bucket")
)

// bucket is nil unless the stores are in one.
func (s *stores) bucket() *s3.Store {
	bucket, _ := s.titles.(*s3.Store)
	return bucket
}

// holdObjects reports whether either store has any.
func (s *stores) holdObjects(ctx context.Context) (bool, error) {
	for _, store := range []blob.Store{s.titles, s.blobs} {
		for _, err := range store.List(ctx) {
			return err == nil, err
		}
	}
	return false, nil
}

// bucketInUse reports whether the stores are in a bucket that some cluster has used.
func (s *stores) bucketInUse(ctx context.Context) (bool, error) {
	if s.bucket() == nil {
		return false, nil
	}
	owner, err := s.bucket().Note(ctx, noteOwner)
	if err != nil || owner != "" {
		return owner != "", err
	}
	return s.holdObjects(ctx)
}

// giveBucket makes the bucket, if there is one, a cluster's.
func (s *stores) giveBucket(ctx context.Context, identity string) error {
	if s.bucket() == nil {
		return nil
	}
	return s.bucket().SetNote(ctx, noteOwner, identity)
}

// beginEra raises an era above the last that was begun in the bucket, if there is one, and notes it there.
func (s *stores) beginEra(ctx context.Context, era uint32) (uint32, error) {
	if s.bucket() == nil {
		return era, nil
	}
	note, err := s.bucket().Note(ctx, noteEra)
	if err != nil {
		return 0, err
	}
	var last uint32
	_, _ = fmt.Sscan(note, &last) // It may be absent.
	era = max(era, last+1)
	return era, s.bucket().SetNote(ctx, noteEra, fmt.Sprint(era))
}

// takeBucket passes the bucket, if there is one, on to a new era. No record shows which deletes of the earlier ones
// are under way, so all keys are retired. The owner changes first: a sweep looks at that after it has named its copies.
func (s *stores) takeBucket(ctx context.Context, identity string) error {
	used, err := s.bucketInUse(ctx)
	if err == nil {
		err = s.giveBucket(ctx, identity)
	}
	if err != nil || !used {
		return err
	}
	return errors.Join(s.bucket().RetireAll(ctx), s.blobs.(*s3.Store).RetireAll(ctx))
}

// bucketGuard checks and writes the notes that tie a bucket to this cluster.
type bucketGuard struct {
	blobs       *replica.Shelf
	catalogue   *catalogue.Catalogue
	config      *Config
	group       peer.Group
	member      *member.Member
	stores      *stores
	titles      *replica.Shelf
	lacksBucket func() error
	noteBucket  func(err error) error

	// identity is the cluster's, from joinBucket on.
	identity string
}

// mayFound refuses to found an empty cluster beside another's objects.
func (g *bucketGuard) mayFound(ctx context.Context, on staged) error {
	if on.path != "" {
		return nil
	}
	used, err := g.stores.bucketInUse(ctx)
	if used {
		return fmt.Errorf("%w %s: it has been used by another, and this one has no metadata. Give the nodes their disks or their etcd back, "+
			"or restore from a backup. For a new cluster, use an empty prefix", errNotOurs, g.config.S3.URL)
	}
	return err
}

// checkBucket returns nil if the bucket is this cluster's, with its noteReached.
func (g *bucketGuard) checkBucket(ctx context.Context) (note string, err error) {
	ctx, cancel := context.WithTimeout(ctx, bucketLookWait)
	defer cancel()
	owner, err := g.stores.bucket().Note(ctx, noteOwner)
	if err == nil && owner == "" {
		owner, err = g.adoptBucket(ctx)
	}
	if err != nil {
		return "", err
	}
	if owner != g.identity {
		return "", fmt.Errorf("%w %s: it is another cluster's, such as one that was restored into it", errNotOurs, g.config.S3.URL)
	}
	return g.stores.bucket().Note(ctx, noteReached)
}

// adoptBucket marks one that holds the cluster's objects, as an earlier release left it. Only one node may mark
// a bucket that shows nothing, and only once, since another may have been given another address. It returns the owner.
func (g *bucketGuard) adoptBucket(ctx context.Context) (string, error) {
	named := false
	shelves := map[catalogue.Shelf]*replica.Shelf{catalogue.Titles: g.titles, catalogue.Blobs: g.blobs}
	for _, name := range []catalogue.Shelf{catalogue.Titles, catalogue.Blobs} {
		for some := range slices.Chunk(g.catalogue.Roots(name), rootsAtOnce) {
			named = true
			sizes, err := shelves[name].Store.Sizes(ctx, some)
			if err != nil {
				return "", err
			}
			if slices.Max(sizes) != blob.Absent {
				return g.identity, g.stores.giveBucket(ctx, g.identity)
			}
		}
	}
	layout, err := g.catalogue.Layout(ctx, func(layout catalogue.Layout) catalogue.Layout { return layout })
	if err != nil {
		return "", err
	}
	if !named && layout.Marker == g.group.Self.Name {
		return g.identity, g.stores.giveBucket(ctx, g.identity)
	}
	if !named && layout.Marker != "" {
		return "", fmt.Errorf("%w: waiting for %s", errUnmarked, layout.Marker)
	}
	owner, err := g.stores.bucket().Note(ctx, noteOwner) // It may have been marked since the caller looked.
	if err != nil || owner != "" {
		return owner, err
	}
	return "", fmt.Errorf("%s has nothing of this cluster's: check --s3. If the bucket was lost, restore from a backup, or use roadside salvage --take-bucket",
		g.config.S3.URL)
}

// reachedIn gives the changes that a noteReached has seen of a cluster. An earlier owner's says nothing.
func reachedIn(note, identity string) (reached int64) {
	_, _ = fmt.Sscanf(note, identity+" %d", &reached)
	return reached
}

// addressesIn gives the nodes' addresses in a noteReached. An earlier release wrote none.
func addressesIn(note string) []string {
	words := strings.Fields(note)
	return words[min(2, len(words)):]
}

// lookAtBucket checks that the bucket is this cluster's and no later than its catalogue, and keeps its note up to date.
// It writes that anyway if told to. It notes for Ready whether the bucket works.
func (g *bucketGuard) lookAtBucket(ctx context.Context, write bool) error {
	note, err := g.checkBucket(ctx)
	if err != nil {
		return g.noteBucket(err)
	}
	reached := reachedIn(note, g.identity)
	changes, err := g.catalogue.Changes(ctx)
	if err != nil {
		return err
	}
	if changes < reached {
		return fmt.Errorf("%w %s: the metadata has gone back in time, to %d of its %d changes. Put the latest back. "+
			"If that is lost, use roadside salvage --take-bucket, or restore from a backup", errNotOurs, g.config.S3.URL, changes, reached)
	}
	if write || changes > reached || strings.HasSuffix(note, noteQuestion) {
		ctx, cancel := context.WithTimeout(ctx, bucketLookWait)
		defer cancel()
		err = g.setReached(ctx, changes, true, 0)
	}
	return g.noteBucket(err)
}

// reachedNote keeps a slow write from lowering the count.
type reachedNote struct {
	writing *semaphore.Weighted
	// changes is the last count that was written, and identity whose it was. A node may run on through a salvage.
	changes  int64
	identity string
	at       time.Time
}

// setReached writes the note. Unless it must, it doesn't if this node has written as high a count, and
// otherwise first lets some time pass since the last write.
func (g *bucketGuard) setReached(ctx context.Context, changes int64, must bool, rest time.Duration) error {
	last := &g.stores.reached
	err := last.writing.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer last.writing.Release(1)
	if last.identity != g.identity {
		last.changes, last.identity = 0, g.identity
	}
	if !must && changes <= last.changes {
		return nil
	}
	if !must {
		pause.For(ctx, rest-time.Since(last.at))
		latest, _ := g.catalogue.Changes(ctx) // Those who wait behind this write then need none.
		changes = max(changes, latest)
	}
	changes = max(changes, last.changes)
	err = g.stores.bucket().SetNote(ctx, noteReached, fmt.Sprintf("%s %d %s", g.identity, changes, strings.Join(g.config.Peers, " ")))
	if err != nil {
		return fmt.Errorf("%w: %w", errNoWrites, err)
	}
	last.changes, last.at = changes, time.Now()
	return nil
}

// noteBeforeAnswer counts the changes so far in the bucket, if nothing else would show that this node's folder has been put back.
// They are in force whatever it returns, so a bucket that fails holds up no purge or revocation.
func (g *bucketGuard) noteBeforeAnswer(ctx context.Context, rest time.Duration) error {
	if isAlone := g.member != nil && len(g.group.All) == 1; !isAlone || g.config.S3 == nil {
		return nil
	}
	if fault := g.lacksBucket(); fault != nil && !errors.Is(fault, errNoWrites) {
		return fault
	}
	ctx, cancel := context.WithTimeout(ctx, bucketLookWait)
	defer cancel()
	changes, err := g.catalogue.Changes(ctx)
	if err != nil {
		return err
	}
	return g.setReached(ctx, changes, false, rest)
}

// bucketStatus remembers whether the last look at the bucket failed. It outlasts each service.
type bucketStatus struct {
	config *Config
	group  peer.Group

	// bucketFault is set while the last look has failed.
	bucketFault atomic.Pointer[error]
}

func (b *bucketStatus) noteBucket(err error) error {
	if err == nil {
		b.bucketFault.Store(nil)
		return nil
	}
	fault := fmt.Errorf("%s %w: %w", b.group.Self.Name, ErrNoBucket, err)
	last := b.bucketFault.Swap(&fault)
	logged := last != nil && !errors.Is(*last, errUnmarked)
	if !logged && !errors.Is(err, errUnmarked) && !errors.Is(err, context.Canceled) {
		b.config.Log.Error("can't use the bucket", "error", err)
	}
	return err
}

// lacksBucket is nil unless the last look at the bucket failed.
func (b *bucketStatus) lacksBucket() error {
	fault := b.bucketFault.Load()
	if fault == nil {
		return nil
	}
	return *fault
}

// joinBucket returns nil if the bucket is this cluster's. After that, no node may take an empty one for it.
func (g *bucketGuard) joinBucket(ctx context.Context) (err error) {
	g.identity, err = g.catalogue.Identify(ctx)
	if err != nil {
		return err
	}
	err = g.lookAtBucket(ctx, false)
	if err != nil && !errors.Is(err, errNoWrites) {
		return err
	}
	_, err = g.catalogue.Layout(ctx, func(layout catalogue.Layout) catalogue.Layout {
		layout.Marker = ""
		return layout
	})
	if err != nil {
		return err
	}
	return g.stores.packed.Follow(ctx, g.catalogue)
}

// watchBucket returns when ctx ends, or the bucket is no longer this cluster's.
func (g *bucketGuard) watchBucket(ctx context.Context) error {
	for written := time.Now(); pause.For(ctx, bucketLookEvery); {
		write := time.Since(written) > bucketWriteEvery || g.lacksBucket() != nil
		err := g.lookAtBucket(ctx, write)
		if errors.Is(err, errNotOurs) {
			return err
		}
		if write {
			written = time.Now()
		}
	}
	return nil
}
