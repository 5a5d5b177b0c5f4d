// Package upstream gives a node that only serves the metadata and the objects of the nodes that vote.
package upstream

import (
	"net/http"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/api/wire"
)

// Each route takes one of etcd's own requests, and gives its answers, each after its length.
const (
	pathRange = "/peer/v1/metadata/range"
	pathTxn   = "/peer/v1/metadata/txn"
	pathWatch = "/peer/v1/metadata/watch"
	headerEra = "Roadside-Era"

	maxRequestBytes = 2 << 20
	// pulseEvery is the longest that a sound watch says nothing.
	pulseEvery = 250 * time.Millisecond
)

// A Lender is a voting node's end. It has only a node's own client, so it gives nothing that the node would not trust.
type Lender struct {
	Etcd *clientv3.Client
	Era  uint32
}

// Routes adds them, behind a guard that admits only origin nodes.
func (l Lender) Routes(mux *http.ServeMux, guard func(http.Handler) http.Handler) {
	mux.Handle("POST "+pathRange, guard(wire.Handler(l.serveRange)))
	mux.Handle("POST "+pathTxn, guard(wire.Handler(l.serveTxn)))
	mux.Handle("POST "+pathWatch, guard(wire.Handler(l.serveWatch)))
}

func readRequest(r *http.Request, request proto.Message) error {
	body, err := wire.ReadAll(r.Body, r.ContentLength, maxRequestBytes)
	if err != nil {
		return err
	}
	return proto.Unmarshal(body, request)
}

func (l Lender) write(w http.ResponseWriter, answer proto.Message) error {
	w.Header().Set(headerEra, strconv.Itoa(int(l.Era)))
	_, err := protodelim.MarshalTo(w, answer)
	return err
}

func unavailable(err error) error { return wire.Errorf(http.StatusServiceUnavailable, "etcd: %v", err) }

func (l Lender) serveRange(w http.ResponseWriter, r *http.Request) error {
	var request pb.RangeRequest
	if err := readRequest(r, &request); err != nil {
		return err
	}
	asRequested := func(op *clientv3.Op) { *op = grpcproxy.RangeRequestToOp(&request) }
	answer, err := l.Etcd.Get(r.Context(), "", asRequested) // Only Get checks the records for damage.
	if err != nil {
		return unavailable(err)
	}
	return l.write(w, (*pb.RangeResponse)(answer))
}

func (l Lender) serveTxn(w http.ResponseWriter, r *http.Request) error {
	var request pb.TxnRequest
	if err := readRequest(r, &request); err != nil {
		return err
	}
	answer, err := l.Etcd.Do(r.Context(), grpcproxy.TxnRequestToOp(&request))
	if err != nil {
		return unavailable(err)
	}
	return l.write(w, (*pb.TxnResponse)(answer.Txn()))
}

// serveWatch ends when this node's own watch would: without a leader, or after a compaction.
func (l Lender) serveWatch(w http.ResponseWriter, r *http.Request) error {
	var request pb.RangeRequest
	if err := readRequest(r, &request); err != nil {
		return err
	}
	if len(request.GetKey()) == 0 {
		return wire.Errorf(http.StatusBadRequest, "a watch needs a key")
	}
	ctx := clientv3.WithRequireLeader(r.Context())
	changes := l.Etcd.Watch(ctx, string(request.GetKey()), clientv3.WithRange(string(request.GetRangeEnd())), clientv3.WithRev(request.GetRevision()))
	pulse := time.NewTicker(pulseEvery)
	defer pulse.Stop()
	for answer := new(pb.WatchResponse); l.write(w, answer) == nil && http.NewResponseController(w).Flush() == nil; {
		select {
		case <-pulse.C:
			answer = new(pb.WatchResponse)
		case news, open := <-changes:
			if !open || news.Canceled || news.CompactRevision != 0 {
				return nil
			}
			answer = &pb.WatchResponse{Header: news.Header, Events: news.Events}
		}
	}
	return nil
}
