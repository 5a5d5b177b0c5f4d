package outside

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	// beatEvery is the time between a node's writes of its own key, and between its looks at an etcd that it has refused.
	beatEvery = time.Second
	callWait  = 2 * time.Second
)

var (
	errWentBack     = errors.New("etcd has gone back in time, and lacks changes that were acknowledged")
	errNewEra       = errors.New("the cluster has begun a new era")
	errStarting     = errors.New("connecting to etcd")
	errFormerFolder = errors.New("this node's folder is from before a restore or a salvage, and the cluster has gone on without it. " +
		"If this machine was replaced, stop its node. Otherwise start it on an empty folder")
	// errUsedFolder keeps a new cluster from taking another's titles for leftovers.
	errUsedFolder = errors.New("etcd is empty, and this node's folder has been another cluster's. If that one embeds its etcd, leave out --etcd. " +
		"To move it to this etcd, back it up and restore it. A new cluster needs empty folders")
)

const remedy = "Give etcd its latest data back. If that is lost, go on from what it has with roadside salvage --etcd, or restore from a backup"

// Folder is what a witness must know of its node's folder.
type Folder interface {
	// Empty reports whether the folder should have the cluster's objects, and has never joined it. It needs no disk.
	Empty() bool
	// Join ends that.
	Join()
	// Inspect reports whether an era has served. An error that is no catalogue.ErrRetry ends the node.
	Inspect(ctx context.Context, etcd *clientv3.Client, era uint32) (served bool, err error)
}

// Config describes a node to its witness.
type Config struct {
	Etcd  clientv3.Config
	Group peer.Group
	// Path is the file of the node's mark.
	Path   string
	Folder Folder
	// Restored is the era that a restored folder is to found, or 0.
	Restored uint32
	// Bucket is set if the objects are in one.
	Bucket bool
	// TrustDisk and TrustWord are --trust-disk and its value.
	TrustDisk bool
	TrustWord string
	Log       *slog.Logger
}

// Witness lets a node use etcd only while a majority of the nodes finds there all that it has ever seen.
type Witness struct {
	config Config
	// run tells this process from any other that has the node's name.
	run     string
	marks   *markFile
	callers callers
	rivals  rivals
	trust   diskTrust
	// hasCaughtUp is set once this process has raised its mark to an etcd that was whole. No rollback of its folder lowers that.
	hasCaughtUp atomic.Bool
	// session is nil between two of them.
	session atomic.Pointer[session]
	// refusal is set while the node does not work on the etcd that it reaches.
	refusal atomic.Pointer[error]
}

// OpenWitness opens or makes a node's file.
func OpenWitness(config Config) (*Witness, error) {
	trust, err := openTrust(&config)
	if err != nil {
		return nil, err
	}
	marks, err := openMarkFile(config.Path, config.Group.Self.Name, config.Restored, config.Log)
	if err != nil {
		return nil, err
	}
	w := &Witness{config: config, run: rand.Text(), marks: marks, trust: trust}
	w.rivals.newFolder = marks.get().Era == 0
	return w, nil
}

// Close closes the file.
func (w *Witness) Close() error { return w.marks.close() }

// Problem says why the node may not use etcd now, if it may not.
func (w *Witness) Problem() error {
	s, err := w.current()
	if err != nil {
		return err
	}
	return s.mayCall()
}

// Writable names the nodes whose disks keep every write from being acknowledged, if any do.
func (w *Witness) Writable() error {
	s := w.session.Load()
	if s == nil {
		return nil
	}
	sound := 0
	var stuck []string
	answers := s.poll.all()
	for _, node := range s.config.Group.All {
		switch a := answers[node]; {
		case a.err != nil || !a.Counts:
		case a.isStuck():
			stuck = append(stuck, node.Name)
		default:
			sound++
		}
	}
	if len(stuck) == 0 || sound >= s.config.Group.Majority() {
		return nil
	}
	return fmt.Errorf("%w: %w %v", errUnsynced, errDisksLag, stuck)
}

// Founded reports whether the node has seen a cluster in etcd.
func (w *Witness) Founded() bool { return w.marks.get().Era > 0 }

// current gives the session, or why there is none that has passed a check.
func (w *Witness) current() (*session, error) {
	s := w.session.Load()
	if refusal := w.refusal.Load(); refusal != nil {
		return nil, *refusal
	} else if s == nil {
		return nil, errStarting
	}
	return s, nil
}

func (w *Witness) refuse(err error) {
	if w.refusal.Swap(&err) == nil {
		w.config.Log.Error("refusing to serve", "cause", err)
	}
}

// Run calls serve with a client, until ctx ends or serve fails. If etcd's history changes, that client gives no
// more answers and serve's context ends. It is called anew once etcd has all that was seen, or is in a later era.
func (w *Witness) Run(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	var saving sync.WaitGroup
	defer saving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	saving.Go(func() { w.marks.keepWritten(ctx) })
	saving.Go(func() { w.marks.keepSynced(ctx) })
	for {
		err := w.runOnce(ctx, serve)
		switch {
		case errors.Is(err, errWentBack):
			w.refuse(fmt.Errorf("%w. %s", err, remedy))
		case errors.Is(err, errUsedFolder), errors.Is(err, errFormerFolder):
			w.refuse(err)
		case errors.Is(err, errReplaced): // If it exited, its unit would start it again.
			w.refuse(err)
			<-ctx.Done()
		case !errors.Is(err, errNewEra) && ctx.Err() == nil:
			return err
		}
		if !pause.For(ctx, beatEvery) {
			return nil
		}
	}
}

func (w *Witness) runOnce(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s := &session{Witness: w, poll: newPoll(w.config.Group), end: end, ended: func() error { return context.Cause(ctx) }}
	etcd, err := Dial(w.config.Etcd, s.options()...)
	if err != nil {
		return err
	}
	defer etcd.Close()
	s.etcd = etcd
	w.session.Store(s)
	defer w.session.Store(nil)
	context.AfterFunc(ctx, s.poll.wake)
	var work sync.WaitGroup
	for _, node := range w.config.Group.All {
		work.Go(func() { s.keepAsking(ctx, node) })
	}
	work.Go(func() { s.logWaits(ctx) })
	err = s.await(ctx, s.mayCall)
	if err == nil {
		err = w.trust.spend()
	}
	if err == nil {
		s.tryBeat(ctx) // Before any answer, so that even the shortest run leaves what an older copy of etcd lacks.
		work.Go(func() { s.keepBeating(ctx) })
		err = serve(ctx, etcd)
	}
	end(err)
	work.Wait()
	return context.Cause(ctx)
}

// logWaits logs once each wait that outlasts an ordinary start or election.
func (s *session) logWaits(ctx context.Context) {
	const ordinary = 5
	for seconds := 0; pause.For(ctx, time.Second); {
		err := s.mayCall()
		seconds++
		if err == nil {
			seconds = 0
		}
		if seconds == ordinary {
			s.config.Log.Warn("waiting", "cause", err)
		}
	}
}

// AwaitSynced returns nil once a majority has synced all that this node has seen. An answer needs that if it may rest
// on a write that failed, and was then found done.
func (w *Witness) AwaitSynced(ctx context.Context) error {
	s, err := w.current()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*hangWait)
	defer cancel()
	revision := w.marks.get().Revision
	return s.await(ctx, func() error { return s.synced(revision) })
}
