package member

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

// running is a started etcd.
type running struct {
	server *embed.Etcd
	// client reads through the ledger.
	client  *clientv3.Client
	ledger  *ledger
	log     *raft.MemoryStorage
	handler http.Handler
	// committedAtStart is an entry of the log. A later one may be on its way to being replaced.
	committedAtStart uint64
	// stored is an entry of the log that the database's file has been seen to reflect.
	stored atomic.Uint64
}

// catchUp returns once the database has all that was committed before the call. That needs a majority.
func (live *running) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	_, err := live.ledger.KV.Get(ctx, firstKey) // Any linearizable read will do.
	return err
}

// commit returns once an entry that was proposed after the call is in this node's log, and committed.
func (live *running) commit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	_, err := live.ledger.Delete(ctx, firstKey) // There is no such record, so nothing changes.
	return err
}

// withDatabase calls use, and keeps etcd from closing its database until that returns: etcd panics if it
// is read afterwards. The context ends as soon as etcd wants to stop.
func (c *checker) withDatabase(ctx context.Context, use func(context.Context, *running) error) error {
	live := c.live.Load()
	if live == nil {
		return errStopped
	}
	server := live.server.Server
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	used := make(chan struct{})
	defer close(used)
	server.GoAttach(func() {
		select {
		case <-server.StoppingNotify():
			cancel()
			<-used
		case <-used:
		}
	})
	select {
	case <-server.StoppingNotify(): // It may have attached nothing.
		return errStopped
	default:
		_, err := guard(live.ledger.fail, func() (any, error) { return nil, use(ctx, live) })
		return err
	}
}

// attend looks after a started server until ctx ends or it stops, and then closes it.
func (m *Member) attend(ctx context.Context, server *embed.Etcd, failed *faults, serve func(context.Context, *clientv3.Client) error) error {
	ended := make(chan error, 1)
	go func() { ended <- m.attendToTheEnd(ctx, server, failed, serve) }()
	select {
	case err := <-ended:
		return err
	case <-failed.stuck:
		return errStuck
	}
}

func (m *Member) attendToTheEnd(ctx context.Context, server *embed.Etcd, failed *faults, serve func(context.Context, *clientv3.Client) error) error {
	log, err := logInMemory(server.Server)
	err = errors.Join(err, durable.SyncDir(m.folder.etcd()))
	if err != nil {
		stopEtcd(server)
		return err
	}
	process := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	fail := func(err error) {
		failed.report(err)
		cancel(err)
	}
	client := v3client.New(server.Server)
	live := &running{
		server: server, client: client, log: log, ledger: newLedger(client.KV, fail),
		handler: etcdhttp.NewPeerHandler(server.GetLogger(), server.Server), committedAtStart: committedAtStart(log),
	}
	client.KV = live.ledger
	m.live.Store(live)
	var helpers sync.WaitGroup
	defer func() {
		cancel(nil)
		helpers.Wait()
		if process.Err() != nil {
			m.pairBeforeStop(context.WithoutCancel(process), live)
		}
		m.recordLastWrites(live)
		_ = live.client.Close() // It only ever reports that it was cancelled.
		stopEtcd(server)
		m.live.Store(nil)
	}()
	helpers.Go(func() {
		select {
		case <-server.Server.StoppingNotify():
			cancel(errRemoved)
		case <-failed.ctx.Done():
			cancel(context.Cause(failed.ctx))
		case <-ctx.Done():
		}
	})
	helpers.Go(func() { m.keepResident(ctx, live) })
	helpers.Go(func() { m.diskWatch.watchDisk(ctx) })
	helpers.Go(func() { m.space.watchRoom(ctx, cancel) })
	helpers.Go(func() { m.watchClocks(ctx, cancel) })
	err = m.takePlace(ctx, live)
	if err == nil {
		helpers.Go(func() { live.ledger.follow(ctx, client.Watcher) })
		helpers.Go(func() { cancel(m.keepBeating(ctx, live)) })
		helpers.Go(func() { m.clearAlarms(ctx, live) })
		err = m.serveWhileConfirmed(ctx, live, serve)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// takePlace returns once the node votes, has caught up, and has found its database as it left it.
func (m *Member) takePlace(ctx context.Context, live *running) error {
	err := m.becomeVoter(ctx, live)
	if err != nil {
		return err
	}
	for live.catchUp(ctx) != nil {
		err = m.steer(ctx, live)
		if err != nil {
			return err
		}
		if !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
	err = live.ledger.verify(ctx, m.self.saved().Checksum)
	if err != nil {
		return err
	}
	err = live.ledger.load(ctx)
	if err != nil {
		return err
	}
	return m.beat(ctx, live)
}

// serveWhileConfirmed calls serve for as long as no node disputes the database. Through a dispute
// the node goes on voting, so that an absent node can come back and settle it.
func (m *Member) serveWhileConfirmed(ctx context.Context, live *running, serve func(context.Context, *clientv3.Client) error) error {
	for {
		err := m.checker.awaitConfirmed(ctx, live)
		if err != nil {
			return err
		}
		group, serving := errgroup.WithContext(ctx)
		group.Go(func() error { return m.checker.keepChecking(serving, live) })
		group.Go(func() error { return serve(serving, live.client) })
		err = group.Wait()
		if !errors.Is(err, errDisputed) {
			return err
		}
	}
}
