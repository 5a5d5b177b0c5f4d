package catalogue

import (
	"context"
	"math/rand/v2"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/model/withheld"
)

// epochs gives the list of what is withheld its history. Each row is named by an epoch, and has its era. It is never
// rewritten, so its revision is the epoch's first. The mirror's lock guards all of it.
type epochs struct {
	mirror *mirror
	*table[uint32]
	// histories has each era's. None is changed once it is made.
	histories map[uint32]withheld.History
}

func newEpochs(m *mirror) *epochs {
	e := &epochs{mirror: m, histories: map[uint32]withheld.History{}}
	e.table = mirrored(m, "epoch", e.index)
	return e
}

func (e *epochs) index(name string, era uint32, present bool) {
	id, _ := strconv.ParseUint(name, 16, 64) // The record's checksum covers its name.
	start := withheld.EpochStart{Epoch: withheld.Epoch(id), From: e.rows[name].revision}
	if present {
		e.histories[era] = e.histories[era].With(start)
	} else {
		e.histories[era] = e.histories[era].Without(start)
	}
}

func (e *epochs) history() withheld.History { return e.histories[e.mirror.now().Era] }

// BeginEpoch comes before a voter that has started changes anything. It deletes the epochs of earlier eras, and those that have
// ended with no change of the list, so that restarts leave nothing behind. The last one may have a change on its way.
func (w *Withheld) BeginEpoch(ctx context.Context) error {
	return w.mirror.Update(ctx, func() error { return w.mirror.write(ctx, nil, w.nextEpoch()...) })
}

func (w *Withheld) nextEpoch() []clientv3.Op {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	era, history := w.mirror.now().Era, w.epochs.history()
	writes := []clientv3.Op{w.epochs.put(strconv.FormatUint(rand.Uint64(), 16), era)}
	for name, row := range w.epochs.rows {
		isSpent := row.value != era || row.revision > w.revision && row.revision < history[len(history)-1].From
		if isSpent && len(writes) < maxOps {
			writes = append(writes, w.epochs.remove(name))
		}
	}
	return writes
}

// Compare relates a version to the list's, as the mirror has it.
func (w *Withheld) Compare(theirs withheld.Version) withheld.Relation {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	return w.version().Compare(theirs, w.epochs.history())
}
