package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"path"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// blobWait bounds the storing or fetching of one blob.
const blobWait = 2 * time.Minute

// blobReader is the rollout.Blobs of a node that only follows.
type blobReader struct {
	ctx  context.Context //nolint:containedctx // rollout.Blobs takes none.
	host *origin.Host
}

func (b blobReader) Get(digest placement.Digest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(b.ctx, blobWait)
	defer cancel()
	return b.host.GetBlob(ctx, title.Hash(digest))
}

func (blobReader) Put([]byte) error { return errNoLeader }

// blobWriter is the leader's.
type blobWriter struct {
	blobReader
	archive *archive
}

func (b blobWriter) Put(encoded []byte) error {
	_, err := b.archive.putBlob(encoded)
	return err
}

func (a *archive) placements() rollout.Blobs { return blobWriter{blobReader{a.ctx, a.node.host}, a} }

// putBlob stores bytes that may be made again. They are kept until a later placement has its number.
func (a *archive) putBlob(data []byte) (title.Hash, error) {
	return a.putListed(keyBlobs, data, a.state.currentSnapshot().State.Last.Serial)
}

// putListed first lists the blob in etcd, so that it is collected even if nothing comes to name it.
// The entry holds the serial that a placement must pass before then.
func (a *archive) putListed(list string, data []byte, serial uint64) (title.Hash, error) {
	if err := a.blobs.deleting.Acquire(context.WithoutCancel(a.ctx), 1); err != nil {
		return title.Hash{}, err
	}
	defer a.blobs.deleting.Release(1)
	if _, err := a.write(nil, clientv3.OpPut(list+title.Sum(data).String(), strconv.FormatUint(serial, 10))); err != nil {
		return title.Hash{}, err
	}
	ctx, cancel := context.WithTimeout(a.ctx, blobWait)
	defer cancel()
	return a.node.host.PutBlob(ctx, data)
}

// salted makes every stored value's bytes, and so its digest, new.
type salted[T any] struct {
	Salt  string
	Value T
}

// putValue needs a.writing until the settings name the blob.
func putValue[T any](a *archive, list string, value T) (title.Hash, error) {
	packed, err := fleetapi.Pack(salted[T]{rand.Text(), value})
	if err != nil {
		return title.Hash{}, err
	}
	return a.putListed(list, packed, 0)
}

// getValue reads what putValue stored. The zero digest gives the zero value.
func getValue[T any](a *archive, digest title.Hash) (value T, err error) {
	if digest == (title.Hash{}) {
		return value, nil
	}
	var stored salted[T]
	packed, err := a.placements().Get(placement.Digest(digest))
	if err == nil {
		err = fleetapi.Unpack(packed, &stored)
	}
	if err != nil {
		return value, fmt.Errorf("blob %s: %w", digest, err)
	}
	return stored.Value, nil
}

const allPuts = math.MaxInt64

// blobLedger is the collector's memory.
type blobLedger struct {
	// deleting keeps a blob from being stored again while it is deleted. Each put takes one unit, and the collector all.
	deleting *semaphore.Weighted
	// unused gives the time since which nothing has named a blob.
	unused map[title.Hash]time.Time
	// lost has the digests of those that the term does without.
	lost sync.Map
}

// collect deletes the blobs that nothing has named for a while. It spares one until a later
// placement has been numbered. No leader can then make the same placement again, so not even a
// deposed leader's late deletion removes a placement that is in use.
func (a *archive) collect() error {
	if !a.writing.TryLock() {
		return nil // A blob may be on its way into the settings.
	}
	defer a.writing.Unlock()
	if !a.blobs.deleting.TryAcquire(allPuts) {
		return nil
	}
	defer a.blobs.deleting.Release(allPuts)
	ctx, cancel := context.WithTimeout(a.ctx, etcdWait)
	defer cancel()
	var listed []*mvccpb.KeyValue
	for _, list := range []string{keyBlobs, keyViewingBlobs} {
		found, err := a.node.host.Etcd.Get(ctx, list, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		listed = append(listed, found.Kvs...)
	}
	used, last := a.blobsInUse()
	unused := map[title.Hash]time.Time{}
	defer func() { a.blobs.unused = unused }()
	for _, entry := range listed {
		digest, err := title.ParseHash(path.Base(string(entry.Key)))
		if serial, _ := strconv.ParseUint(string(entry.Value), 10, 64); err != nil || used[digest] || serial >= last {
			continue
		}
		since, seen := a.blobs.unused[digest]
		if !seen {
			since = time.Now()
		}
		if unused[digest] = since; time.Since(since) >= a.node.Keep {
			if err := a.deleteBlob(digest); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *archive) blobsInUse() (used map[title.Hash]bool, lastSerial uint64) {
	state := a.state.currentSnapshot().State
	used = map[title.Hash]bool{}
	for _, digest := range a.currentSettings().blobs() {
		used[digest] = true
	}
	for _, digest := range state.Blobs() {
		used[title.Hash(digest)] = true
	}
	return used, state.Last.Serial
}

func (a *archive) deleteBlob(digest title.Hash) error {
	// A deposed term ends here at once. The fence is for one that is deposed later, whose successor may store the same bytes.
	if _, err := a.write(nil); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, etcdWait)
	defer cancel()
	if err := a.node.host.DeleteBlob(ctx, digest, a.fence); err != nil {
		return err
	}
	_, err := a.write(nil, clientv3.OpDelete(keyBlobs+digest.String()), clientv3.OpDelete(keyViewingBlobs+digest.String()))
	return err
}
