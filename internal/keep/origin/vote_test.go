package origin_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// stand makes a stopped node's log as a candidate's is in a term, if that is not 0, and gives its IDs.
func stand(t *testing.T, dir string, term uint64) *etcdserverpb.Metadata {
	log, err := wal.Open(zap.NewNop(), filepath.Join(dir, "etcd/member/wal"), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
	require.NoError(t, err)
	header, state, _, err := log.ReadAll()
	require.NoError(t, err)
	var ids etcdserverpb.Metadata
	require.NoError(t, proto.Unmarshal(header, &ids))
	if term != 0 {
		state.Term, state.Vote = &term, ids.NodeID
		require.NoError(t, log.Save(state, nil))
	}
	require.NoError(t, log.Close())
	return &ids
}

// Nodes 1 and 2 stand in one term. Node 0 has voted for one of them, and its disk is from just before that.
func TestANodeThatMayHaveForgottenAVoteCastsNoSecond(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const term, sentByTest = 100, "Sent-By-Test"
		c := origintest.Start(t, 3, nil)
		c.Stop(0, 1, 2)
		ids := []*etcdserverpb.Metadata{stand(t, c.Configs[0].Dir, 0), stand(t, c.Configs[1].Dir, term), stand(t, c.Configs[2].Dir, term)}
		var answer atomic.Pointer[raftpb.Message]
		for node := range c.Configs {
			c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if !strings.HasPrefix(r.URL.Path, "/raft") || r.Header.Get(sentByTest) != "" {
						next.ServeHTTP(w, r)
						return
					}
					var message raftpb.Message
					body, _ := io.ReadAll(r.Body)
					if proto.Unmarshal(body, &message) == nil && message.GetType() == raftpb.MsgVoteResp {
						answer.CompareAndSwap(nil, &message)
					}
					w.WriteHeader(http.StatusServiceUnavailable)
				})
			}
		}
		c.Start(0, 1, 2)
		var candidates []*http.Client
		for node := 1; node < 3; node++ {
			transport := wire.NewTransport(c.Credential(trust.RoleOrigin, peer.Name(node+1)).OriginTLS(), nil)
			defer transport.CloseIdleConnections()
			candidates = append(candidates, &http.Client{Transport: transport})
		}
		turn := 0
		c.Await(func() error {
			if answer.Load() != nil {
				return nil
			}
			turn = 1 - turn // Node 0 may listen to only one of them.
			body, err := proto.Marshal(&raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: ids[1+turn].NodeID, To: ids[0].NodeID,
				Term: new(uint64(term)), LogTerm: new(uint64(term - 1)), Index: new(uint64(math.MaxInt32)),
			})
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.Addresses[0]+"/raft", bytes.NewReader(body))
			require.NoError(t, err)
			request.Header.Set(sentByTest, "yes")
			request.Header.Set("X-Etcd-Cluster-Id", strconv.FormatUint(ids[0].GetClusterID(), 16))
			request.Header.Set("X-Server-Version", version.Version)
			resp, err := candidates[turn].Do(request)
			if err == nil {
				err = resp.Body.Close()
			}
			return errors.Join(errors.New("no answer yet"), err)
		})
		require.True(t, answer.Load().GetReject())
	})
}

// A candidate that is cut off may still count a vote that the starting node has lost. Only an entry that it lacks
// keeps the others from adding theirs. Nothing else writes here.
func TestAMajorityOfFiveWritesBeforeANodeStartsOnItsWord(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := startStocked(t, 5)
		s.Stop(4)
		s.AwaitReady(0)
		transport := wire.NewTransport(s.Credential(trust.RoleOrigin, peer.Name(5)).OriginTLS(), nil)
		defer transport.CloseIdleConnections()
		group := peer.NewGroup(s.Addresses, 5, &http.Client{Transport: transport})
		committed := func() uint64 {
			status, err := s.hosts[0].Load().Etcd.Status(t.Context(), "")
			require.NoError(t, err)
			return status.RaftIndex
		}
		for range 3 { // An election may add an entry once.
			s.Await(func() error {
				before := committed()
				answer, err := peer.Call[admit.Report](t.Context(), group, group.All[0], "/peer/v1/report", admit.Report{Name: peer.Name(5)})
				if err != nil || !answer.Quorum {
					return errors.Join(errors.New("no majority"), err)
				}
				require.Greater(t, committed(), before)
				return nil
			})
		}
	})
}

// Opening a pipe that nobody writes hangs, as a call to a dead disk does.
func TestTheOthersPairBesideANodeWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var paired pairings
	c.Configs[0].Log = slog.New(slog.NewTextHandler(&paired, nil))
	c.StartAll()
	state, pipe := filepath.Join(c.Configs[2].Dir, "member.json"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	defer func() {
		writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.Remove(state), writer.Close()))
	}()
	c.Await(func() error {
		if paired.Load() > 0 {
			return nil
		}
		// The node may write its state anew just after one attempt.
		return errors.Join(errors.New("no pair"), os.Symlink(pipe, state+".link"), os.Rename(state+".link", state))
	})
}
