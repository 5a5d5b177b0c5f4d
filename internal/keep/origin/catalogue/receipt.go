package catalogue

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
)

const (
	// receiptPrefix is outside the root, since no mirror needs receipts.
	receiptPrefix = "receipts/"
	// ReceiptLife is how late a copy of a request may come. It is traded against some 500 bytes of etcd for each command.
	ReceiptLife = 7 * 24 * time.Hour
	// leaseShared is the longest that a node puts receipts under one lease, which saves each a write.
	leaseShared = time.Hour
)

// receipt is what has become of a command.
type receipt struct {
	Salt     string
	Progress int  `cbor:",omitempty"`
	Ended    bool `cbor:",omitempty"`
	// Answer is JSON.
	Answer []byte `cbor:",omitempty"`
	// Status and Refusal are set if it was refused.
	Status  int         `cbor:",omitempty"`
	Refusal string      `cbor:",omitempty"`
	Entry   *entryPlace `cbor:",omitempty"`
}

// entryPlace is what must stay when an entry of the audit log is rewritten.
type entryPlace struct {
	ID   string
	Time time.Time
}

// readReceipt fails unless the caller may still give the command, and this node may take it.
func (m *Command) readReceipt(ctx context.Context) error {
	found, err := m.catalogue.guardedRead(ctx, m.order.Term, m.key)
	if err != nil {
		return err
	}
	if found == nil {
		m.receipt.value.Salt = rand.Text()
		return nil
	}
	m.receipt.revision = found.ModRevision
	return decodeValue(m.key, found.Value, &m.receipt.value)
}

// HideSalts rewrites the receipts among a backup's records, so that no token follows from one and a guessed key.
func HideSalts(records []originapi.Record) error {
	for i, record := range records {
		key := string(record.Key)
		if !strings.HasPrefix(key, receiptPrefix) {
			continue
		}
		var hidden receipt
		err := decodeValue(key, record.Value, &hidden)
		if err != nil {
			return err
		}
		hidden.Salt = fmt.Sprintf("%.16x", sha256.Sum256([]byte(hidden.Salt)))
		records[i].Value = []byte(encodeValue(key, hidden))
	}
	return nil
}

// sharedLease is the lease that a node gives its receipts for now.
type sharedLease struct{ current atomic.Pointer[grant] }

type grant struct {
	id clientv3.LeaseID
	at time.Time
}

func (c *Commands) leaseSharedFor() time.Duration { return min(leaseShared, c.KeepReceipts/10) }

func (c *Commands) receiptLease(ctx context.Context) (clientv3.LeaseID, error) {
	last := c.lease.current.Load()
	shared := c.leaseSharedFor()
	if last != nil && time.Since(last.at) < shared {
		return last.id, nil
	}
	asked := time.Now()
	lease, err := c.mirror.etcd.Grant(ctx, int64((c.KeepReceipts + shared).Seconds()))
	if err != nil {
		return 0, c.mirror.outcome(false, err)
	}
	c.lease.current.Store(&grant{id: lease.ID, at: asked})
	return lease.ID, nil
}

// lostLease reports whether a write was refused because etcd has forgotten the lease. The next write gets another.
func (c *Commands) lostLease(err error) bool {
	lost := errors.Is(err, rpctypes.ErrLeaseNotFound)
	if lost {
		c.lease.current.Store(nil)
	}
	return lost
}

// turns has the copies of a request run one after another at a node, so that a repeat waits for a plan that is being made.
type turns struct {
	taken sync.Map // a receipt's key to a channel that is closed when the turn ends
}

func (t *turns) enter(ctx context.Context, key string) (leave func(), err error) {
	mine := make(chan struct{})
	for {
		other, taken := t.taken.LoadOrStore(key, mine)
		if !taken {
			return func() {
				t.taken.Delete(key)
				close(mine)
			}, nil
		}
		ended, _ := other.(chan struct{})
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
