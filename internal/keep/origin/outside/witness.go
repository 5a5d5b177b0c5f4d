package outside

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

const (
	// beatEvery is the time between a node's writes of its own key, and between its looks at an etcd that it has refused.
	beatEvery = time.Second
	callWait  = 2 * time.Second

	keyBeats = catalogue.WitnessPrefix + "beats/"
	// keyWentBack stops the nodes that have seen too little to tell for themselves.
	keyWentBack = catalogue.WitnessPrefix + "went-back"
)

var (
	errWentBack = errors.New("etcd has gone back in time, and lacks changes that were acknowledged")
	errNewEra   = errors.New("the cluster has begun a new era")
)

const remedy = "Give etcd its latest data back. If that is lost, go on from what it has with roadside salvage --etcd, or restore from a backup"

// Witness remembers how far one node has seen etcd get, and lets it work only on an etcd that has got as far.
type Witness struct {
	node string
	file *os.File
	log  *slog.Logger

	mu      sync.Mutex
	seen    mark
	refusal error
	failure error
}

// OpenWitness opens or makes a node's file. A folder that is about to found a later era is not bound by it.
func OpenWitness(path, node string, founds uint32, log *slog.Logger) (*Witness, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Witness{node: node, file: file, log: log, seen: readMark(file).under(node)}
	if founds > w.seen.Era {
		w.seen = newMark(0)
	}
	return w, nil
}

// Close closes the file.
func (w *Witness) Close() error { return errors.Join(w.file.Sync(), w.file.Close()) }

// Refusal says why the node does not work on the etcd that it reaches, if that is so.
func (w *Witness) Refusal() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.refusal
}

// SetRefusal sets or clears what Refusal says.
func (w *Witness) SetRefusal(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.refusal == nil {
		w.log.Error("refusing to serve", "cause", err)
	}
	w.refusal = err
}

// Failure says why the last look at etcd got no answer, if it got none.
func (w *Witness) Failure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failure
}

// setFailure logs the first of a run of failures.
func (w *Witness) setFailure(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.failure == nil {
		w.log.Warn("waiting for etcd", "cause", err)
	}
	w.failure = err
}

// Run calls serve with a client, until ctx ends or serve fails. If etcd's history changes, that client gives no
// more answers and serve's context ends. It is called anew once etcd has all that was seen, or is in a later era.
func (w *Witness) Run(ctx context.Context, config clientv3.Config, serve func(context.Context, *clientv3.Client) error) error {
	for {
		err := w.runOnce(ctx, config, serve)
		if errors.Is(err, errWentBack) {
			w.SetRefusal(fmt.Errorf("%w. %s", err, remedy))
		} else if !errors.Is(err, errNewEra) && ctx.Err() == nil {
			return err
		}
		if !pause.For(ctx, beatEvery) {
			return nil
		}
	}
}

func (w *Witness) runOnce(ctx context.Context, config clientv3.Config, serve func(context.Context, *clientv3.Client) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s := &session{Witness: w, end: end, ended: func() error { return context.Cause(ctx) }}
	etcd, err := Dial(config, s.options()...)
	if err != nil {
		return err
	}
	defer etcd.Close()
	s.etcd = etcd
	for s.check(ctx) != nil {
		if !pause.For(ctx, beatEvery/10) {
			return context.Cause(ctx)
		}
	}
	w.SetRefusal(nil)
	var beating sync.WaitGroup
	beating.Go(func() {
		for pause.For(ctx, beatEvery) {
			err := s.beat(ctx)
			if err != nil {
				w.log.Debug("no beat in etcd", "error", err)
			}
		}
	})
	end(serve(ctx, etcd))
	beating.Wait()
	return context.Cause(ctx)
}

func (w *Witness) mark() mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

// raise notes what etcd has reached in an era. An unfounded etcd has nothing to lose.
func (w *Witness) raise(era uint32, beats, revision int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := w.seen
	if era > next.Era {
		next = newMark(era).under(w.node)
	}
	next.Beats, next.Revision = max(next.Beats, beats), max(next.Revision, revision)
	if era == 0 || era < w.seen.Era || next == w.seen {
		return
	}
	w.seen = next
	err := next.write(w.file)
	if err != nil { // The mark in memory still holds, as do the other nodes'.
		w.log.Warn("can't note how far etcd has got", "error", err)
	}
}

// compare holds etcd against all that the node had seen before the call.
func (w *Witness) compare(ctx context.Context, etcd *clientv3.Client) error {
	seen := w.mark()
	answer, err := etcd.Txn(ctx).Then(catalogue.ReadEra(), clientv3.OpGet(keyBeats+w.node), clientv3.OpGet(keyWentBack)).Commit()
	if !errors.Is(ctx.Err(), context.Canceled) { // A caller that has left says nothing of etcd.
		w.setFailure(err)
	}
	if err != nil {
		return err
	}
	var era uint32
	for _, record := range answer.Responses[0].GetResponseRange().Kvs {
		era = catalogue.EraIn(record)
	}
	var beats int64
	var ours bool
	for _, record := range answer.Responses[1].GetResponseRange().Kvs {
		beats, ours = record.Version, string(record.Value) == strconv.FormatUint(seen.Folder, 16)
	}
	for _, record := range answer.Responses[2].GetResponseRange().Kvs {
		return fmt.Errorf("%w, as %s has seen", errWentBack, record.Value)
	}
	switch {
	case era == 0 && seen.Era > 0:
		return fmt.Errorf("%w: it is empty, and this node's folder is of a cluster in era %d", errWentBack, seen.Era)
	case era < seen.Era:
		return fmt.Errorf("%w: it is in era %d, and this node has seen era %d", errWentBack, era, seen.Era)
	case era == seen.Era && (beats < seen.Beats || answer.Header.Revision < seen.Revision):
		if ours { // A folder from another cluster must not stop this one.
			unchanged := clientv3.Compare(clientv3.Version(keyBeats+w.node), "=", beats)
			// The next look tries again.
			_, _ = etcd.Txn(ctx).If(unchanged, catalogue.InEra(era)).Then(clientv3.OpPut(keyWentBack, w.node)).Commit()
		}
		return fmt.Errorf("%w: it lacks some of what this node saw up to revision %d", errWentBack, seen.Revision)
	}
	w.raise(era, 0, answer.Header.Revision)
	if era > seen.Era && seen.Era > 0 {
		return errNewEra
	}
	return nil
}

// Forgive is the part of a new era's first transaction that lets the nodes work on an etcd that went back.
func Forgive() clientv3.Op { return clientv3.OpDelete(keyWentBack) }
