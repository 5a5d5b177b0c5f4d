// Package upstream gives a node that only serves the metadata and the objects of the nodes that vote.
package upstream

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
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
	// A watch's node must find a majority each majorityEvery, within majorityWait, which outlasts an election.
	majorityEvery = 500 * time.Millisecond
	majorityWait  = 3 * time.Second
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
		return wire.Unread(err)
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
	answer, err := l.Etcd.Get(r.Context(), string(request.GetKey()), asRequested) // Only Get checks the records for damage.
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

// serveWatch ends when this node has lost its majority, or after a compaction.
func (l Lender) serveWatch(w http.ResponseWriter, r *http.Request) error {
	var request pb.RangeRequest
	if err := readRequest(r, &request); err != nil {
		return err
	}
	if len(request.GetKey()) == 0 {
		return wire.Errorf(http.StatusBadRequest, "a watch needs a key")
	}
	ctx, end := context.WithCancel(clientv3.WithRequireLeader(r.Context()))
	var checker sync.WaitGroup
	defer checker.Wait()
	defer end()
	checker.Go(func() {
		for pause.For(ctx, majorityEvery) {
			if !l.hasMajority(ctx, string(request.GetKey())) {
				end()
			}
		}
	})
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

// hasMajority makes a linearizable read. A node that is cut off hears of no change, and an embedded etcd keeps its watches open.
func (l Lender) hasMajority(ctx context.Context, key string) bool {
	ctx, cancel := context.WithTimeout(ctx, majorityWait)
	defer cancel()
	for {
		_, err := l.Etcd.Get(ctx, key)
		if err == nil || !pause.For(ctx, pulseEvery) { // A change of leader fails a read at once.
			return err == nil
		}
	}
}
