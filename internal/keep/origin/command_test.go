package origin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// faultyWrites has a say in each transaction that is a step of a command.
type faultyWrites struct {
	clientv3.KV
	// wholeReads counts the readings of all records.
	wholeReads atomic.Int32
	fault      func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error)
}

type faultyTxn struct {
	clientv3.Txn
	kv     *faultyWrites
	isStep bool
}

func (f *faultyWrites) Txn(ctx context.Context) clientv3.Txn {
	return &faultyTxn{Txn: f.KV.Txn(context.WithoutCancel(ctx)), kv: f}
}

func (f *faultyWrites) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if key == "\x00" {
		f.wholeReads.Add(1)
	}
	return f.KV.Get(ctx, key, options...)
}

func (f *faultyTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	f.Txn.If(conditions...)
	return f
}

func (f *faultyTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	f.isStep = ops[0].IsTxn()
	f.Txn.Then(ops...)
	return f
}

func (f *faultyTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	f.Txn.Else(ops...)
	return f
}

func (f *faultyTxn) Commit() (*clientv3.TxnResponse, error) {
	if f.isStep && f.kv.fault != nil {
		return f.kv.fault(f.Txn.Commit)
	}
	return f.Txn.Commit()
}

// withFaultyCatalogue starts an origin, and one more catalogue on its etcd.
func withFaultyCatalogue(t *testing.T) (*origintest.Cluster, *catalogue.Catalogue, *faultyWrites) {
	var etcd *clientv3.Client
	c := origintest.Start(t, 1, func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		etcd = host.Etcd
		return func(context.Context) error { return nil }, nil
	})
	writes := &faultyWrites{KV: etcd.KV}
	faulty := catalogue.New(&clientv3.Client{KV: writes, Lease: etcd.Lease, Watcher: etcd.Watcher}, new(trust.Revocations))
	var following sync.WaitGroup
	following.Go(func() { assert.NoError(t, faulty.Follow(t.Context())) })
	t.Cleanup(following.Wait)
	return c, faulty, writes
}

func withdrawOnce(ctx context.Context, c *catalogue.Catalogue) (json.RawMessage, error) {
	ctx = catalogue.WithActor(ctx, catalogue.Actor{Who: "operator/ana", Serial: "1"})
	return c.Commands.Once(ctx, catalogue.Order{}, func(ctx context.Context) (entry any, err error) {
		err = c.Update(ctx, func() error {
			edit, err := c.Library.Edit(originapi.Change{Name: "film", Changes: 1})
			if err != nil {
				return err
			}
			err = edit.Withdraw(ctx)
			entry = edit.Title
			return err
		})
		return entry, err
	})
}

func actionsIn(t *testing.T, c *origintest.Cluster) (actions []originapi.Action) {
	require.NoError(t, c.Operator.Audit(t.Context(), time.Time{}, func(a originapi.Action) error {
		if a.What != "renew" { // The tests' operator goes on record at some time.
			actions = append(actions, a)
		}
		return nil
	}))
	return actions
}

func TestAChangeWhoseWriteTimedOutIsNotRefusedForItsOwnSake(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, faulty, writes := withFaultyCatalogue(t)
		publish(c, "film", 1)
		writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			writes.fault = nil
			_, _ = commit()
			return nil, context.DeadlineExceeded
		}
		answer, err := withdrawOnce(t.Context(), faulty)
		require.NoError(t, err)
		require.Contains(t, string(answer), `"withdrawn"`)
		require.Len(t, actionsIn(t, c), 2)
	})
}

func TestAWriteThatARevocationOvertakesChangesNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, faulty, writes := withFaultyCatalogue(t)
		film := publish(c, "film", 1)
		writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			writes.fault = nil
			require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleOperator, Name: "ana"}))
			return commit()
		}
		_, err := withdrawOnce(t.Context(), faulty)
		require.Equal(t, http.StatusForbidden, wire.Status(err))
		requirePlays(t, c, "film", film)
	})
}

func TestOnlyARefusalThatNoRaceExplainsHasAllRecordsReadAgain(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, faulty, etcd := withFaultyCatalogue(t)
		publish(c, "film", 1)
		etcd.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			etcd.fault = nil
			publish(c, "film", 2)
			return commit()
		}
		_, err := withdrawOnce(t.Context(), faulty)
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
		require.EqualValues(t, 1, etcd.wholeReads.Load())

		// Conditions that hold by the mirror can have failed only on a damaged record.
		conditions, err := etcd.Get(t.Context(), "origin/head/refused")
		require.NoError(t, err)
		require.Len(t, conditions.Kvs, 1)
		_, err = etcd.KV.Txn(t.Context()).Then(stored(t, "origin/head/refused", []int{}), clientv3.OpPut("origin/head", "refused")).Commit()
		require.NoError(t, err)
		require.NoError(t, faulty.Sync(t.Context()))
		require.EqualValues(t, 2, etcd.wholeReads.Load())
	})
}

func TestRevokingAnUnknownNameSaysSo(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		_, err := c.Operator.Tokens(t.Context(), trust.RoleTablet, []string{"bus-17"})
		require.NoError(t, err)
		for name, want := range map[string]bool{"Bus-17": false, "bus-17": true} {
			known, err := c.Operator.RevokeKnown(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name})
			require.NoError(t, err)
			require.Equal(t, want, known, name)
		}
	})
}

func TestARepeatedRevocationGetsTheFirstAnswer(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		_, err := c.Operator.Tokens(t.Context(), trust.RoleTablet, []string{"bus-17"})
		require.NoError(t, err)
		for range 2 {
			answer, err := c.Operator.Do(t.Context(), originapi.Request{ //nolint:bodyclose // Decode closes it.
				Method: http.MethodPost, Path: originapi.PathRevoke, Header: http.Header{originapi.HeaderCommand: {"once"}},
				Body: net.Buffers{[]byte(`{"role":"tablet","name":"bus-17"}`)},
			})
			require.NoError(t, err)
			var revoked originapi.Revoked
			require.NoError(t, wire.JSON.Decode(answer, 1000, &revoked))
			require.False(t, revoked.Unknown)
		}
	})
}

func TestEachBatchOfTokensIsIssuedOnceThoughEveryWriteTimesOut(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, faulty, writes := withFaultyCatalogue(t)
		writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			answer, err := commit()
			if err == nil && answer.Succeeded {
				return nil, context.DeadlineExceeded
			}
			return answer, err
		}
		request := originapi.TokenRequest{Role: trust.RoleTablet, Replace: true}
		for i := range 300 {
			request.Names = append(request.Names, fmt.Sprint("bus ", i))
		}
		answer, err := faulty.Commands.Once(t.Context(), catalogue.Order{}, func(ctx context.Context) (any, error) { return faulty.Credentials.IssueTokens(ctx, request) })
		require.NoError(t, err)
		var logged []string
		for _, action := range actionsIn(t, c) {
			logged = append(logged, action.Objects...)
		}
		require.Len(t, logged, len(request.Names))
		var tokens []trust.Token
		require.NoError(t, json.Unmarshal(answer, &tokens))
		for _, i := range []int{0, 150, 299} {
			credential, err := c.Operator.Enrol(t.Context(), c.Authority.Bundle, tokens[i])
			require.NoError(t, err)
			require.Equal(t, request.Names[i], credential.Name)
		}
	})
}
