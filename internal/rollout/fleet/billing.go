package fleet

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// billing counts tablets' cellular against the month's allowance. It keeps that in etcd, where the next leader finds
// the count and every node the ration.
type billing struct {
	*tenure
	passengers *passengers
	saved      atomic.Pointer[tariff.Allowance]

	// writing is held to change saved. It guards counted, which is the bytes of this term's reports that saved has.
	writing sync.Mutex
	counted int64
}

func newBilling(of *tenure, passengers *passengers, saved tariff.Allowance) *billing {
	b := &billing{tenure: of, passengers: passengers}
	b.saved.Store(&saved)
	return b
}

func billingMonth(at time.Time) tariff.Month {
	year, month, _ := at.UTC().Date()
	first := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	return tariff.Month{From: first.Unix(), To: first.AddDate(0, 1, 0).Unix()}
}

func (b *billing) reported() int64 {
	b.passengers.mu.Lock()
	defer b.passengers.mu.Unlock()
	return int64(b.passengers.board.Total[experience.CellularBytes])
}

// count is a chore. With no news, only a ration can change.
func (b *billing) count() error {
	b.writing.Lock()
	defer b.writing.Unlock()
	saved := b.saved.Load()
	if b.reported() == b.counted && saved.Halvings == 0 {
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

// save needs b.writing.
func (b *billing) save(write writer, allowed int64) error {
	next, at, reported := *b.saved.Load(), b.node.Clock(), b.reported()
	next.Bytes, next.Spent = allowed, maps.Clone(next.Spent)
	next.Count(float64(at.Unix()), billingMonth(at), reported-b.counted)
	packed, err := fleetapi.Pack(next)
	if err != nil {
		return err
	}
	_, err = write(nil, clientv3.OpPut(keyAllowance, string(packed)))
	if err != nil {
		return err
	}
	b.saved.Store(&next)
	b.counted = reported
	return nil
}

func (b *billing) describe() fleetapi.CellularMonth {
	a := b.saved.Load()
	return fleetapi.CellularMonth{AllowanceBytes: a.Bytes, SpentBytes: a.Spent[billingMonth(b.node.Clock()).From], Ration: a.Halvings}
}
