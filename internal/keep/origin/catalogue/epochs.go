package catalogue

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/model/withheld"
)

// epochs gives the list of what is withheld its history. Each row is named by an epoch, and is never rewritten.
// The mirror's lock guards all of it.
type epochs struct {
	mirror *mirror
	*table[epochRow]
	// histories has each era's. None is changed once it is made.
	histories map[uint32]withheld.History
}

type epochRow struct {
	Era uint32 `cbor:"1,keyasint"`
	// From is the epoch's first revision, unless that is the row's own.
	From int64 `cbor:"2,keyasint,omitempty"`
}

func firstOf(r row[epochRow]) int64 { return cmp.Or(r.value.From, r.revision) }

// epochTries is many more than the writes of nodes that start together.
const epochTries = 30

func newEpochs(m *mirror) *epochs {
	e := &epochs{mirror: m, histories: map[uint32]withheld.History{}}
	e.table = mirrored(m, "epoch", e.index)
	return e
}

func (e *epochs) index(name string, value epochRow, present bool) {
	era := value.Era
	id, _ := strconv.ParseUint(name, 16, 64) // The record's checksum covers its name.
	start := withheld.EpochStart{Epoch: withheld.Epoch(id), From: firstOf(e.rows[name])}
	if present {
		e.histories[era] = e.histories[era].With(start)
	} else {
		e.histories[era] = e.histories[era].Without(start)
	}
}

func (e *epochs) history() withheld.History { return e.histories[e.mirror.now().Era] }

// BeginEpoch comes before a voter that has started changes the list. The epoch gets every revision since the list's last change, for a
// change that a rollback has lost may have had any of those. It replaces the epochs that have had no change, and those of earlier eras.
//
// That needs a moment in which nothing else is written. A cluster that has none is serving, so one of its nodes has done this since any
// rollback. The epoch then just begins where it is written.
func (w *Withheld) BeginEpoch(ctx context.Context) error {
	tries := 0
	return w.mirror.Update(ctx, func() error {
		if tries++; tries > epochTries {
			w.mirror.mu.RLock()
			plain := w.epochs.add(0)
			w.mirror.mu.RUnlock()
			return w.mirror.write(ctx, nil, plain)
		}
		ctx, cancel := context.WithTimeout(ctx, attemptWait)
		defer cancel()
		isQuiet, writes := w.nextEpoch()
		// No record can explain this refusal, so it isn't written down.
		result, err := w.mirror.etcd.Txn(ctx).If(isQuiet).Then(writes...).Commit()
		return w.mirror.outcome(err == nil && result.Succeeded, err)
	})
}

func (e *epochs) add(from int64) clientv3.Op {
	return e.put(strconv.FormatUint(rand.Uint64(), 16), epochRow{e.mirror.now().Era, from})
}

func (w *Withheld) nextEpoch() (isQuiet clientv3.Cmp, writes []clientv3.Op) {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	now := w.mirror.now()
	writes = []clientv3.Op{clientv3.OpPut(headKey, ""), w.epochs.add(w.revision + 1)}
	for name, row := range w.epochs.rows {
		if isSpent := row.value.Era != now.Era || firstOf(row) > w.revision; isSpent && len(writes) < maxOps {
			writes = append(writes, w.epochs.remove(name))
		}
	}
	return clientv3.Compare(clientv3.ModRevision(headKey), "<", now.Revision), writes
}

// Compare relates a version to the list's, as the mirror has it.
func (w *Withheld) Compare(theirs withheld.Version) withheld.Relation {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	return w.version().Compare(theirs, w.epochs.history())
}
