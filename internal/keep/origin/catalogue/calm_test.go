package catalogue

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
)

// sweeperHistory is an etcd in which each revision has written one sweeper's record.
type sweeperHistory struct {
	clientv3.KV
	key    string
	writes []sweeper
	reads  int
}

func (h *sweeperHistory) at(revision int64) *mvccpb.KeyValue {
	value := encodeValue(h.key, h.writes[revision-1])
	return &mvccpb.KeyValue{Key: []byte(h.key), Value: []byte(value), CreateRevision: 1, ModRevision: revision, Version: revision}
}

func (h *sweeperHistory) Get(_ context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	h.reads++
	return &clientv3.GetResponse{Kvs: []*mvccpb.KeyValue{h.at(clientv3.OpGet(key, options...).Rev())}}, nil
}

func TestAFenceIsCarriedWithoutHistoryOnlyPastIdleWritesThatWereAllSeen(t *testing.T) {
	counted := []title.Hash{{1}}
	idle, onCounted, onOthers := sweeper{}, sweeper{Busy: true, Only: counted}, sweeper{Busy: true, Only: []title.Hash{{2}}}
	for name, test := range map[string]struct {
		record string
		// The fence is raised after the first write. The mirror then takes in the revisions in seen.
		writes         []sweeper
		seen           []int64
		carried, reads bool
	}{
		"sweeps end":                {"origin1", []sweeper{idle, idle, idle}, []int64{2, 3}, true, false},
		"a step on other objects":   {"origin1", []sweeper{idle, onOthers, idle}, []int64{2, 3}, true, true},
		"a step on those counted":   {"origin1", []sweeper{idle, onCounted, idle, idle}, []int64{2, 3, 4}, false, true},
		"a step that went unseen":   {"origin1", []sweeper{idle, onCounted, idle, idle}, []int64{3, 4}, false, true},
		"a node voids what it gave": {"origin1" + diskSuffix, []sweeper{idle, idle}, []int64{2}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			history := &sweeperHistory{key: root + "sweeper/titles/" + test.record, writes: test.writes}
			c := New(&clientv3.Client{KV: history}, new(trust.Revocations))
			see := func(revision int64) {
				require.NoError(t, c.apply(revisions{}, []*clientv3.Event{{Kv: history.at(revision)}}, revision))
			}
			see(1)
			fence := c.Shelves.Fence(Titles)
			for _, revision := range test.seen {
				see(revision)
			}
			_, err := c.Shelves.Carry(t.Context(), fence, counted)
			if test.carried {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrRetry)
			}
			require.Equal(t, test.reads, history.reads > 0)
		})
	}
}
