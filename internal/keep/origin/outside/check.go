package outside

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

const (
	keyBeats = catalogue.WitnessPrefix + "beats/"
	// keyWentBack stops the nodes that have seen too little to tell for themselves.
	keyWentBack = catalogue.WitnessPrefix + "went-back"
	// keyFirstEra has the era that began in an empty etcd, once a salvage has ended it.
	keyFirstEra = catalogue.WitnessPrefix + "first-era"
)

// reading is etcd at one moment, as it bears on one node.
type reading struct {
	progress
	// folder and run are those that last wrote the node's key.
	folder, run string
	// firstEra is the one that began in an empty etcd, or 0 if that is not known.
	firstEra uint32
	// beatEra is the one in which the node's key was last written, or 0 if that is not known.
	beatEra uint32
	// wentBack names the node that has found etcd behind, if any has.
	wentBack string
	// connections is the session's count of them before the reading.
	connections int64
}

func (m mark) folderName() string { return strconv.FormatUint(m.Folder, 16) }

// checking marks the context of the witness's own calls, which pass no gate.
type checking struct{}

func ungated(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithValue(ctx, checking{}, true), callWait)
}

func (s *session) read(ctx context.Context, node string) (reading, error) {
	ctx, cancel := ungated(ctx)
	defer cancel()
	now := reading{connections: s.connections.Load()}
	answer, err := s.etcd.Txn(ctx).Then(
		catalogue.ReadEra(), catalogue.ReadChanges(), clientv3.OpGet(keyBeats+node), clientv3.OpGet(keyWentBack), clientv3.OpGet(keyFirstEra),
	).Commit()
	if err != nil {
		return now, fmt.Errorf("waiting for etcd at %v: %w", s.config.Etcd.Endpoints, err)
	}
	now.Revision = answer.Header.Revision
	var eraBegan int64
	for _, record := range answer.Responses[0].GetResponseRange().Kvs {
		now.Era, eraBegan = catalogue.EraIn(record), record.ModRevision
		if record.Version == 1 {
			now.firstEra = now.Era
		}
	}
	for _, record := range answer.Responses[1].GetResponseRange().Kvs {
		now.Changes = record.Version
	}
	for _, record := range answer.Responses[2].GetResponseRange().Kvs {
		now.Beats = record.Version
		_, _ = fmt.Sscan(string(record.Value), &now.folder, &now.run, &now.beatEra) // An earlier release writes no era.
		if record.ModRevision > eraBegan {
			now.beatEra = now.Era
		}
	}
	for _, record := range answer.Responses[3].GetResponseRange().Kvs {
		now.wentBack = string(record.Value)
	}
	for _, record := range answer.Responses[4].GetResponseRange().Kvs {
		_, _ = fmt.Sscan(string(record.Value), &now.firstEra) // Salvaged wrote it.
	}
	return now, nil
}

// check holds etcd against all that this node had seen before the call, and ends the session if its history is another.
func (s *session) check(ctx context.Context) (reading, error) {
	seen, used := s.marks.get(), !s.config.Bucket && !s.config.Folder.Empty()
	now, err := s.read(ctx, s.config.Group.Self.Name)
	if !errors.Is(ctx.Err(), context.Canceled) { // A caller that has left says nothing of etcd.
		s.noteFailure(err)
	}
	if err != nil {
		return now, err
	}
	err = s.compare(ctx, seen, now)
	if err == nil && now.Era == 0 && used && s.config.Restored == 0 {
		err = errUsedFolder
	}
	if err != nil {
		s.end(err)
		return now, err
	}
	s.refusal.Store(nil)
	if s.verified.Load() == now.connections && s.isVerified() {
		s.marks.raise(now.progress)
		s.hasCaughtUp.Store(true)
	}
	if len(s.config.Group.All) == 1 {
		err = s.rivals.judge(now, seen.folderName(), s.run)
	}
	if errors.Is(err, errReplaced) {
		s.end(err)
	}
	return now, err
}

// noteFailure logs the first of a run of failures.
func (s *session) noteFailure(err error) {
	failedBefore := s.failing.Swap(err != nil)
	if err != nil && !failedBefore {
		s.config.Log.Warn("waiting for etcd", "cause", errors.Unwrap(err))
	}
}

func (s *session) compare(ctx context.Context, seen mark, now reading) error {
	switch {
	case now.wentBack != "":
		return fmt.Errorf("%w, as %s has seen", errWentBack, now.wentBack)
	case now.Era == 0 && seen.Era > 0:
		return fmt.Errorf("%w: it is empty, and this node's folder is of a cluster in era %d", errWentBack, seen.Era)
	case now.Era < seen.Era:
		return fmt.Errorf("%w: it is in era %d, and this node has seen era %d", errWentBack, now.Era, seen.Era)
	case !now.covers(seen.progress):
		if now.folder == seen.folderName() { // A folder from another cluster must not stop this one.
			s.stopOthers(ctx, now)
		}
		return fmt.Errorf("%w: it lacks some of what this node saw up to revision %d", errWentBack, seen.Revision)
	case now.Era > seen.Era && seen.Era > 0:
		replaced := seen.Era < now.firstEra || seen.Era < now.beatEra && now.folder != seen.folderName()
		if replaced && !s.config.Folder.Empty() {
			return errFormerFolder
		}
		s.marks.raise(progress{Era: now.Era})
		return errNewEra
	}
	return nil
}

// stopOthers marks an etcd as gone back. If that fails, the next check tries again.
func (s *session) stopOthers(ctx context.Context, behind reading) {
	ctx, cancel := ungated(ctx)
	defer cancel()
	node := s.config.Group.Self.Name
	unchanged := clientv3.Compare(clientv3.Version(keyBeats+node), "=", behind.Beats)
	_, _ = s.etcd.Txn(ctx).If(unchanged, catalogue.InEra(behind.Era)).Then(clientv3.OpPut(keyWentBack, node)).Commit()
}

// Salvaged is the part of the transaction that ends an era which lets the nodes work on an etcd that went back. The
// folders that a restore has left behind stay out.
func Salvaged(era uint32) clientv3.Op {
	forgive := clientv3.OpDelete(keyWentBack)
	isFirst := clientv3.Compare(clientv3.Version(string(catalogue.ReadEra().KeyBytes())), "=", 1)
	noteFirst := clientv3.OpPut(keyFirstEra, fmt.Sprint(era))
	return clientv3.OpTxn([]clientv3.Cmp{isFirst}, []clientv3.Op{forgive, noteFirst}, []clientv3.Op{forgive})
}

func (s *session) keepBeating(ctx context.Context) {
	for pause.For(ctx, beatEvery) {
		s.tryBeat(ctx)
	}
}

// tryBeat only logs a failure, since a node goes on serving from an etcd that takes no writes.
func (s *session) tryBeat(ctx context.Context) {
	if err := s.beat(ctx); err != nil {
		s.config.Log.Debug("no beat in etcd", "error", err)
	}
}

// beating marks the context of a beat.
type beating struct{}

// beat writes the node's own key. The check that follows every write notes its count.
func (s *session) beat(ctx context.Context) error {
	now, err := s.check(ctx)
	if err != nil || now.Era == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, beating{}, true), callWait)
	defer cancel()
	key := keyBeats + s.config.Group.Self.Name
	value := fmt.Sprintf("%s %s %d", s.marks.get().folderName(), s.run, now.Era)
	unchanged := clientv3.Compare(clientv3.Version(key), "=", now.Beats)
	_, err = s.etcd.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, value)).Commit()
	return err
}
