package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/title"
)

const (
	// attemptsName is a file with the identities under which unfinished restores and salvages of a folder have
	// taken a bucket. No cluster has served under them, so the next attempt may take it again.
	attemptsName = "restore.attempts"
	// inUseWait gives each node of a working cluster two looks at a bucket that takes no time.
	inUseWait = bucketLookEvery * 5 / 2
	// answerPerQuestion is how much longer than the question an answer may take. It needs up to twice the calls, and they vary.
	answerPerQuestion = 3
)

func readAttempts(dir string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(dir, attemptsName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}

func forgetAttempts(dir string) error { return os.RemoveAll(filepath.Join(dir, attemptsName)) }

// takeBucket draws the new era's identity, and passes the bucket, if there is one, on to that.
func (r Refounding) takeBucket(ctx context.Context, stores *stores) (string, error) {
	identity := rand.Text()
	if stores.bucket() == nil {
		return identity, nil
	}
	attempts, err := readAttempts(r.Dir)
	if err != nil {
		return "", err
	}
	err = durable.WriteFile(filepath.Join(r.Dir, attemptsName), []byte(strings.Join(append(attempts, identity), "\n")), 0o644)
	if err != nil {
		return "", err
	}
	return identity, stores.takeBucket(ctx, identity)
}

// mayRestore returns nil if a restore may take the bucket.
func (r Refounding) mayRestore(ctx context.Context, stores *stores) error {
	used, err := stores.bucketInUse(ctx)
	if err != nil || !used || r.TakeBucket {
		return err
	}
	owner, err := stores.bucket().Note(ctx, noteOwner)
	if err != nil {
		return err
	}
	return r.checkAttempted(owner)
}

// maySucceed returns nil if a salvage of a cluster's records may take the bucket. Nothing shows whether a
// cluster that doesn't answer is gone or only stopped. So unless the operator has said which, the bucket must show nothing later than those.
func (r Refounding) maySucceed(ctx context.Context, stores *stores, records *catalogue.Catalogue, snapshot originapi.Snapshot) error {
	used, err := stores.bucketInUse(ctx)
	if err != nil || !used {
		return err
	}
	identity, err := records.ReadIdentity(ctx)
	if err != nil {
		return err
	}
	owner, err := stores.bucket().Note(ctx, noteOwner)
	if err != nil {
		return err
	}
	own := owner != "" && owner == identity
	if own || owner != "" && r.TakeBucket { // The owner may be this cluster's successor.
		err = r.checkIdle(ctx, stores)
	}
	switch {
	case err != nil || r.TakeBucket:
		return err
	case own:
		return cmp.Or(r.checkJoined(ctx, records, snapshot.Era), r.checkNamed(ctx, stores, snapshot), r.checkLatest(ctx, stores, records, identity))
	case owner == "":
		return fmt.Errorf("the bucket %s is of an earlier release, whose nodes can't be asked whether they are still at work. "+
			"If every one is stopped, and none has later metadata than this, add --take-bucket", r.S3.URL)
	}
	return r.checkAttempted(owner)
}

// checkJoined returns nil if the bucket's notes speak for every node. In mid-upgrade they speak only for some.
func (r Refounding) checkJoined(ctx context.Context, records *catalogue.Catalogue, era uint32) error {
	layout, err := records.ReadLayout(ctx, era)
	if err != nil || len(layout.Unjoined) == 0 {
		return err
	}
	return fmt.Errorf("%v may use the bucket %s under an earlier release, whose nodes can't be asked whether they are still at work. "+
		"If every node is stopped, and none has later metadata than this, add --take-bucket", layout.Unjoined, r.S3.URL)
}

// checkLatest returns nil unless the bucket has seen a later catalogue. Some changes add no object, as a withdrawal.
func (r Refounding) checkLatest(ctx context.Context, stores *stores, records *catalogue.Catalogue, identity string) error {
	note, err := stores.bucket().Note(ctx, noteReached)
	if err != nil {
		return err
	}
	changes, err := records.Changes(ctx)
	reached := reachedIn(note, identity)
	if err != nil || changes >= reached {
		return err
	}
	return fmt.Errorf("the bucket %s has seen later metadata: this has %d of its %d changes, and a salvage would undo the rest. "+
		"If the cluster is only stopped, start it. If no later metadata is left, add --take-bucket", r.S3.URL, changes, reached)
}

// checkNamed returns nil if a snapshot names every object among the bucket's titles. A purge would delete any other.
func (r Refounding) checkNamed(ctx context.Context, stores *stores, snapshot originapi.Snapshot) error {
	unnamed := map[title.Hash]bool{}
	for hash, err := range stores.titles.List(ctx) {
		if err != nil {
			return err
		}
		unnamed[hash] = true
	}
	for _, digest := range snapshot.Manifests {
		delete(unnamed, digest)
		encoded, err := blob.ReadAll(stores.titles.Open(ctx, digest))
		if blob.Lost(err) {
			continue
		} else if err != nil {
			return err
		}
		manifest, err := title.Decode(encoded)
		if err != nil {
			return err
		}
		for _, c := range chunksOf(manifest.Tracks) {
			delete(unnamed, c.Hash)
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("the bucket %s has %s that this metadata doesn't name: later titles, or what an unfinished publish or purge has left. "+
		"If the cluster is only stopped, start it. If no later metadata is left, add --take-bucket, and the next purge deletes them",
		r.S3.URL, english.Plural(len(unnamed), "object", ""))
}

func (r Refounding) checkAttempted(owner string) error {
	attempts, err := readAttempts(r.Dir)
	if err != nil || slices.Contains(attempts, owner) {
		return err
	}
	return fmt.Errorf("the bucket %s has been used by another cluster, whose later titles and viewing time this one would delete. "+
		"To try a backup out, use an empty prefix. If that cluster is gone for good, add --take-bucket", r.S3.URL)
}

// checkIdle returns nil unless the bucket's cluster is at work, as it may be if the folder is a copy. It adds a
// question to the cluster's note, which any node that has a majority then writes anew.
func (r Refounding) checkIdle(ctx context.Context, stores *stores) error {
	began := time.Now()
	note, err := stores.bucket().Note(ctx, noteReached)
	if err != nil {
		return err
	}
	asked := strings.TrimSuffix(note, noteQuestion) + noteQuestion
	err = stores.bucket().SetNote(ctx, noteReached, asked)
	if err != nil {
		return err
	}
	pause.For(ctx, inUseWait+answerPerQuestion*time.Since(began))
	note, err = stores.bucket().Note(ctx, noteReached)
	if err != nil || note == asked {
		return cmp.Or(err, ctx.Err())
	}
	return fmt.Errorf("the cluster is still at work on the bucket %s, and a salvage would end it. "+
		"A node that has lost its disk needs only an empty folder. To salvage all the same, stop every node first", r.S3.URL)
}
