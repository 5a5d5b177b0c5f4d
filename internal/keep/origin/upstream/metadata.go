package upstream

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/api/originapi"
)

const (
	// keyWait is how long a voting node has to give one key. It leaves a look-up the time to ask another.
	keyWait = 700 * time.Millisecond
	// watchSilence ends a watch, and moves all calls on to the next node.
	watchSilence = 6 * pulseEvery
)

// ErrOtherHistory means that what has been read so far must be forgotten.
var ErrOtherHistory = errors.New("the origin has been restored, or has gone back in time")

var errSilent = errors.New("the watch is silent")

// Metadata is the voting nodes' etcd, as reached through any of them. A read is as linearizable as theirs,
// since it is one of theirs. All its answers are of one history.
type Metadata struct {
	// Of these two, it has only Range, Txn and Watch. The rest is for operators' commands.
	pb.KVClient
	clientv3.Watcher

	voters *originapi.Client
	forget func(cause error)

	mu       sync.Mutex
	era      string
	revision int64
	// failure is the last call's, and failingSince the time of the first in a row.
	failure      error
	failingSince time.Time
}

// NewMetadata calls forget with ErrOtherHistory, when that comes about.
func NewMetadata(voters *originapi.Client, forget func(cause error)) *Metadata {
	return &Metadata{voters: voters, forget: forget}
}

// Client gives one that needs no closing.
func (m *Metadata) Client() *clientv3.Client {
	return &clientv3.Client{KV: clientv3.NewKVFromKVClient(m, nil), Watcher: m}
}

// Failure gives the last call's error, if every call has failed for so long.
func (m *Metadata) Failure(lasting time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.failingSince) < lasting {
		return nil
	}
	return m.failure
}

// Range implements pb.KVClient.
func (m *Metadata) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	route := originapi.Request{Path: pathRange}
	if len(request.GetRangeEnd()) == 0 {
		route.Wait = keyWait
	}
	answer := new(pb.RangeResponse)
	return answer, m.call(ctx, route, request, answer)
}

// Txn implements pb.KVClient.
func (m *Metadata) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	answer := new(pb.TxnResponse)
	return answer, m.call(ctx, originapi.Request{Path: pathTxn}, request, answer)
}

type answer interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

var anySize = protodelim.UnmarshalOptions{MaxSize: -1}

func (m *Metadata) call(ctx context.Context, route originapi.Request, request proto.Message, into answer) error {
	m.mu.Lock()
	before := m.revision
	m.mu.Unlock()
	response, err := m.send(ctx, route, request)
	if err == nil {
		defer response.Body.Close()
		err = anySize.UnmarshalFrom(bufio.NewReader(response.Body), into)
	}
	revision := into.GetHeader().GetRevision()
	if err == nil && revision < before {
		err = ErrOtherHistory
		m.forget(err)
	}
	m.note(revision, err)
	return err
}

func (m *Metadata) note(revision int64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if errors.Is(err, context.Canceled) {
		return
	}
	if m.failure == nil {
		m.failingSince = time.Now()
	}
	m.revision, m.failure = max(m.revision, revision), err
}

func (m *Metadata) send(ctx context.Context, route originapi.Request, request proto.Message) (*http.Response, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	route.Method, route.Body = http.MethodPost, net.Buffers{body}
	response, err := m.voters.Do(ctx, route)
	if err != nil {
		return nil, err
	}
	if !m.isOwnEra(response.Header.Get(headerEra)) {
		m.forget(ErrOtherHistory)
		return nil, errors.Join(ErrOtherHistory, response.Body.Close())
	}
	return response, nil
}

// isOwnEra takes the first that it hears for its own.
func (m *Metadata) isOwnEra(era string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.era == "" {
		m.era = era
	}
	return m.era == era
}

// Watch implements clientv3.Watcher. At any failure it closes the channel, and its reader must read all again.
func (m *Metadata) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	op := clientv3.OpGet(key, options...)
	changes := make(chan clientv3.WatchResponse)
	go func() {
		defer close(changes)
		m.watch(ctx, &pb.RangeRequest{Key: op.KeyBytes(), RangeEnd: op.RangeBytes(), Revision: op.Rev()}, changes)
	}()
	return changes
}

func (m *Metadata) watch(ctx context.Context, keys *pb.RangeRequest, changes chan<- clientv3.WatchResponse) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	response, err := m.send(ctx, originapi.Request{Path: pathWatch, Wait: keyWait}, keys)
	if err != nil {
		return
	}
	defer response.Body.Close()
	stream := bufio.NewReader(response.Body)
	for {
		var news pb.WatchResponse
		silence := time.AfterFunc(watchSilence, func() { end(errSilent) })
		err := anySize.UnmarshalFrom(stream, &news)
		silence.Stop()
		if err != nil {
			return
		}
		if len(news.GetEvents()) == 0 {
			continue
		}
		select {
		case changes <- clientv3.WatchResponse{Header: news.GetHeader(), Events: news.GetEvents()}:
		case <-ctx.Done():
			return
		}
	}
}
