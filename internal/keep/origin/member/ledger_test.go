package member

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// finishingWrite has told its watchers of a write, which it shows only after some reads.
type finishingWrite struct {
	clientv3.KV
	record *mvccpb.KeyValue
	reads  int
}

func (f *finishingWrite) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	f.reads++
	if f.reads <= 3 {
		return nil, rpctypes.ErrFutureRev
	}
	return &clientv3.GetResponse{Header: &etcdserverpb.ResponseHeader{Revision: f.record.ModRevision}, Kvs: []*mvccpb.KeyValue{f.record}}, nil
}

func TestAWriteThatIsStillEndingIsNoDamage(t *testing.T) {
	record := &mvccpb.KeyValue{Key: []byte("key"), CreateRevision: 2, ModRevision: 2, Version: 1}
	l := newLedger(&finishingWrite{record: record}, func(err error) { t.Error(err) })
	l.entries = map[string]ledgerEntry{}
	l.enter([]*clientv3.Event{{Type: clientv3.EventTypePut, Kv: record}})
	require.NoError(t, l.audit(t.Context()))
}
