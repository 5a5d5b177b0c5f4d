package catalogue

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// A restored origin may have lost any entry of the list. So it is closed, and lets no view begin and nothing be published, until
// most of its access points in service have handed back what they know, or an operator gives the rest up.

const closedKind, closedName, guardName = "closed", "era", "guard"

// closeEra also writes a record for good that stops a node of release 6, which would delete what this release holds.
func closeEra(era uint32) []clientv3.Op {
	closed := newTable[uint32](closedKind, nil)
	guard := closed.prefix + guardName
	return []clientv3.Op{clientv3.OpPut(guard, encodeAs(heldFormat, guard, era)), closed.put(closedName, era)}
}

// Closed gives the records with those that have a cluster which is founded on them begin closed.
func Closed(records []originapi.Record, era uint32) []originapi.Record {
	records = slices.Clone(records)
	for _, op := range closeEra(era) {
		records = slices.DeleteFunc(records, func(r originapi.Record) bool { return string(r.Key) == string(op.KeyBytes()) })
		records = append(records, originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()})
	}
	return records
}

// IsClosed goes by the mirror.
func (w *Withheld) IsClosed() bool {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	return w.isClosed()
}

func (w *Withheld) isClosed() bool {
	era, exists := w.closed.rows[closedName]
	return exists && era.value == w.mirror.now().Era
}

// Awaited gives what a closed origin waits for. It is zero for an open one.
func (w *Withheld) Awaited() (awaited originapi.Awaited) {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	if !w.isClosed() {
		return awaited
	}
	era, sites := w.mirror.now().Era, 0
	for subject, row := range w.credentials.holders.rows {
		// One that has enrolled since the restore has come with an empty folder, for all that is known.
		if row.value.Role != trust.RoleAP || w.credentials.since.rows[subject].value.Era == era || w.credentials.isShut(subject) || w.IsRetired(row.value.Name) {
			continue
		}
		sites++
		if w.completed.rows[subject].value != era {
			awaited.Sites = append(awaited.Sites, row.value.Name)
		}
	}
	slices.Sort(awaited.Sites)
	if sites > 0 {
		awaited.Needed = max(len(awaited.Sites)-(sites-1)/2, 0)
	}
	return awaited
}

// Complete notes that an access point has handed back all that it knew, and opens the origin if that was enough.
func (w *Withheld) Complete(ctx context.Context, site trust.Identity) error {
	if !w.IsClosed() {
		return nil
	}
	err := w.mirror.writeAll(ctx, nil, []clientv3.Op{w.completed.put(site.Subject(), w.mirror.Era())})
	if err != nil {
		return err
	}
	return w.OpenIfDue(ctx)
}

// OpenIfDue opens a closed origin that waits for nobody.
func (w *Withheld) OpenIfDue(ctx context.Context) error {
	err := w.mirror.Update(ctx, func() error {
		if !w.IsClosed() || w.Awaited().Needed > 0 {
			return nil
		}
		return w.mirror.write(ctx, nil, w.opening()...)
	})
	if err != nil {
		return err
	}
	return w.mirror.Sync(ctx)
}

// GiveUp is a command's one step. It opens the origin, and gives the access points that it had been waiting for.
func (w *Withheld) GiveUp(ctx context.Context) (awaited originapi.Awaited, err error) {
	err = CommandOf(ctx).checkGivenIn(w.mirror.Era())
	if err != nil {
		return awaited, err
	}
	err = w.mirror.Update(ctx, func() error {
		awaited = w.Awaited()
		detail := fmt.Sprintf("without the lists of %d access points", len(awaited.Sites))
		return w.mirror.writeStep(ctx, Step{Last: true, Answer: awaited}, nil, append(w.opening(), w.log.logged(ctx, "reopen", detail))...)
	})
	return awaited, err
}

func (w *Withheld) opening() []clientv3.Op {
	return []clientv3.Op{w.closed.remove(closedName), clientv3.OpDelete(w.completed.prefix, clientv3.WithPrefix())}
}
