package upstream

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

// cutOffEtcd answers no read from a certain time. Its watches stay open and silent, as an embedded etcd's do.
type cutOffEtcd struct {
	clientv3.KV
	clientv3.Watcher
	from time.Time
}

func (e cutOffEtcd) Get(ctx context.Context, _ string, _ ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if !time.Now().Before(e.from) {
		<-ctx.Done()
	}
	return new(clientv3.GetResponse), ctx.Err()
}

func (cutOffEtcd) Watch(ctx context.Context, _ string, _ ...clientv3.OpOption) clientv3.WatchChan {
	changes := make(chan clientv3.WatchResponse)
	context.AfterFunc(ctx, func() { close(changes) })
	return changes
}

func TestALentWatchLastsOnlyAsLongAsItsNodesMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := cutOffEtcd{from: time.Now().Add(time.Minute)}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		body, err := proto.Marshal(&pb.RangeRequest{Key: []byte("any")})
		require.NoError(t, err)
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, pathWatch, bytes.NewReader(body))
		lender := Lender{Etcd: &clientv3.Client{KV: etcd, Watcher: etcd}}
		require.NoError(t, lender.serveWatch(httptest.NewRecorder(), request))
		require.WithinRange(t, time.Now(), etcd.from, etcd.from.Add(4*time.Second))
	})
}
