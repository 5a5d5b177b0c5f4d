package fleet

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// mostSpentInAMonth is an exabyte, to which claims can be added without an overflow.
const mostSpentInAMonth = 1e18

// billing counts tablets' cellular against the month's allowance. It keeps that in etcd, where the next leader finds
// the count and every node the ration.
type billing struct {
	*tenure
	saved atomic.Pointer[tariff.Allowance]
	// waiting is the month's claimed bytes whose marks could not be stored. They are shown and rationed, and not saved.
	waiting atomic.Int64

	// writing is held to change saved, after archive.writing.
	writing pause.Lock
}

func newBilling(of *tenure, saved tariff.Allowance) *billing {
	b := &billing{tenure: of}
	b.saved.Store(&saved)
	return b
}

func billingMonth(at time.Time) tariff.Month {
	year, month, _ := at.UTC().Date()
	first := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	return tariff.Month{From: first.Unix(), To: first.AddDate(0, 1, 0).Unix()}
}

// count is a chore, by which a ration eases while nothing is claimed.
func (b *billing) count() error {
	b.writing.Lock()
	defer b.writing.Unlock()
	saved := b.saved.Load()
	if saved.Halvings == 0 {
		return nil
	}
	return b.save(b.write, saved.Bytes)
}

func (b *billing) setAllowance(ctx context.Context, in fleetapi.Allowance) (done, error) {
	if in.Bytes < 0 {
		return done{}, wire.Errorf(http.StatusBadRequest, "an allowance is a number of bytes, or 0 for none, not %d", in.Bytes)
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	return done{}, b.save(b.stepOf(ctx, origin.Step{Last: true, Answer: done{}}), in.Bytes)
}

// correct replaces a month's count.
func (b *billing) correct(ctx context.Context, in fleetapi.CellularCount) (out fleetapi.CorrectedCount, err error) {
	at := b.node.Clock()
	in.Month = cmp.Or(in.Month, viewing.MonthOf(at))
	err = viewing.CheckMonth(in.Month)
	switch {
	case err != nil:
		return out, wire.Errorf(http.StatusBadRequest, "%v", err)
	case in.Month < viewing.FirstMonth || in.Month > viewing.MonthOf(at):
		return out, wire.Errorf(http.StatusBadRequest, "only the months from %s to %s can have a count, not %s", viewing.FirstMonth, viewing.MonthOf(at), in.Month)
	case in.Bytes < 0 || in.Bytes > mostSpentInAMonth:
		return out, wire.Errorf(http.StatusBadRequest, "a month's count is from 0 to %d bytes, not %d", int64(mostSpentInAMonth), in.Bytes)
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	next, month := *b.saved.Load(), billingMonth(viewing.StartOf(in.Month))
	out = fleetapi.CorrectedCount{Month: in.Month, Bytes: in.Bytes, BytesBefore: next.Spent[month.From]}
	next.Spent = maps.Clone(next.Spent)
	next.Correct(float64(at.Unix()), billingMonth(at), month, in.Bytes)
	_, err = b.put(b.stepOf(ctx, origin.Step{Last: true, Answer: out}), next, nil)
	return out, err
}

// save needs b.writing.
func (b *billing) save(write writer, allowed int64) error {
	_, err := b.saveWith(write, allowed, nil, nil)
	return err
}

// adding gives a writer whose transaction also adds claimed bytes. So they are saved if and only if their meters' marks are.
func (b *billing) adding(claimed viewing.Bytes) writer {
	return func(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
		b.writing.Lock()
		defer b.writing.Unlock()
		b.waiting.Store(0)
		return b.saveWith(b.write, b.saved.Load().Bytes, claimed, conditions, ops...)
	}
}

// countWaiting takes all the claimed bytes that have failed to be saved.
func (b *billing) countWaiting(claimed viewing.Bytes) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	bytes := claimed[viewing.MonthOf(b.node.Clock())]
	if b.waiting.Swap(bytes) == bytes {
		return nil
	}
	return b.save(b.write, b.saved.Load().Bytes)
}

// saveWith needs b.writing.
func (b *billing) saveWith(write writer, allowed int64, claimed viewing.Bytes, conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	next, at := *b.saved.Load(), b.node.Clock()
	next.Bytes, next.Spent = allowed, maps.Clone(next.Spent)
	present := viewing.MonthOf(at)
	next.Count(float64(at.Unix()), billingMonth(at), claimed[present])
	for month, bytes := range claimed {
		if month != present {
			next.Spent[viewing.StartOf(month).Unix()] += bytes
		}
	}
	if waiting := b.waiting.Load(); waiting > 0 {
		withWaiting := next
		withWaiting.Spent = maps.Clone(next.Spent)
		withWaiting.Count(float64(at.Unix()), billingMonth(at), waiting)
		next.Halvings = withWaiting.Halvings
	}
	return b.put(write, next, conditions, ops...)
}

// put needs b.writing.
func (b *billing) put(write writer, next tariff.Allowance, conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	packed, err := fleetapi.Pack(next)
	if err != nil {
		return 0, err
	}
	revision, err := write(conditions, append(ops, clientv3.OpPut(keyAllowance, string(packed)))...)
	if err != nil {
		return 0, err
	}
	b.saved.Store(&next)
	return revision, nil
}

// months gives the saved count of each.
func (b *billing) months() viewing.Bytes {
	months := viewing.Bytes{}
	for start, bytes := range b.saved.Load().Spent {
		months[viewing.MonthOf(time.Unix(start, 0))] = bytes
	}
	return months
}

// raiseTo brings each month up to its count in a later save, which a salvage has found.
func (b *billing) raiseTo(later viewing.Bytes) error {
	saved, lacking := b.months(), viewing.Bytes{}
	for month, bytes := range later {
		lacking[month] = max(bytes-saved[month], 0)
	}
	_, err := b.adding(lacking)(nil)
	return err
}

func (b *billing) describe() fleetapi.CellularMonth {
	a := b.saved.Load()
	spent := a.Spent[billingMonth(b.node.Clock()).From] + b.waiting.Load()
	return fleetapi.CellularMonth{AllowanceBytes: a.Bytes, SpentBytes: spent, Ration: a.Halvings}
}
