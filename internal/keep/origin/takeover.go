package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob/s3"
)

const (
	// inUseWait gives each node of a working cluster two looks at a bucket that takes no time.
	inUseWait = bucketLookEvery * 5 / 2
	// answerPerQuestion is how much longer than the question an answer may take. It needs up to twice the calls, and they vary.
	answerPerQuestion = 3
)

// takeBucket draws the new era's identity, and passes the bucket, if there is one, on to that.
func (r Refounding) takeBucket(ctx context.Context, stores *stores) (string, error) {
	identity := rand.Text()
	if stores.bucket() == nil {
		return identity, nil
	}
	err := attemptsNote(r.Dir).add(identity)
	if err != nil {
		return "", err
	}
	return identity, stores.takeBucket(ctx, identity)
}

// mayTakeBucket returns nil if a new era may have the bucket, and says whether any cluster has used it. A cluster that
// is stopped looks just like one that is lost, and its bucket need not show its last changes. So only the operator can say.
func (r Refounding) mayTakeBucket(ctx context.Context, stores *stores) (used bool, err error) {
	used, err = stores.bucketInUse(ctx)
	if err != nil || !used || r.TakeBucket {
		return used, err
	}
	owner, err := stores.bucket().Note(ctx, noteOwner)
	if err != nil {
		return used, err
	}
	isOwnAttempt, err := attemptsNote(r.Dir).has(owner)
	if err != nil || isOwnAttempt {
		return used, err
	}
	return used, fmt.Errorf("a cluster has used the bucket %s, and a new era would lock it out and delete its later titles and viewing time. "+
		"If it is only stopped, start it. To try a backup out, use an empty prefix. "+
		"If it is gone for good, and no later metadata than this is left, add --take-bucket", r.S3.URL)
}

// checkIdle returns nil unless the bucket's cluster is at work, as it may be if the folder is a copy. The nodes may be
// out of this machine's reach, or have a slow way to the bucket, so they are asked both ways.
func (r Refounding) checkIdle(ctx context.Context, stores *stores) error {
	began := time.Now()
	note, err := stores.bucket().Note(ctx, noteReached)
	if err != nil {
		return err
	}
	readTook := time.Since(began)
	note = strings.TrimSuffix(note, noteQuestion)
	atWork := r.anyServes(ctx, addressesIn(note))
	if !atWork {
		atWork, err = anyAnswersTwice(ctx, stores.bucket(), note+noteQuestion, readTook)
	}
	if err != nil || !atWork {
		return cmp.Or(err, ctx.Err())
	}
	return fmt.Errorf("the cluster is still at work on the bucket %s, and a salvage would end it. "+
		"A node that has lost its disk needs only an empty folder. To salvage all the same, stop every node first", r.S3.URL)
}

// anyServes asks nodes for a lookup. One that waits, as on an empty folder, gives 503 before it looks at the request.
func (r Refounding) anyServes(ctx context.Context, addresses []string) bool {
	return slices.ContainsFunc(addresses, func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, bucketLookEvery)
		defer cancel()
		node := originapi.New([]string{address}, r.Bundle, originapi.Options{})
		defer node.Close()
		_, err := node.Lookup(ctx, originapi.ListName, originapi.NewNonce())
		return err == nil || wire.CredentialRefused(err)
	})
}

// anyAnswersTwice is not misled by a killed node's last write, which may land after the first question.
func anyAnswersTwice(ctx context.Context, bucket *s3.Store, question string, readTook time.Duration) (bool, error) {
	answered, err := anyAnswers(ctx, bucket, question, readTook)
	if err != nil || !answered {
		return false, err
	}
	return anyAnswers(ctx, bucket, question, readTook)
}

// anyAnswers puts a question in the cluster's note, which any node that has a majority then writes anew.
func anyAnswers(ctx context.Context, bucket *s3.Store, question string, readTook time.Duration) (bool, error) {
	began := time.Now()
	err := bucket.SetNote(ctx, noteReached, question)
	if err != nil {
		return false, err
	}
	pause.For(ctx, inUseWait+answerPerQuestion*(readTook+time.Since(began)))
	note, err := bucket.Note(ctx, noteReached)
	return note != question, err
}
