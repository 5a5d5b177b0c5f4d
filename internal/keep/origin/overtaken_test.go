package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// slowNode gives commands about tablets' credentials, whose writes a test may hold up.
type slowNode struct {
	*origintest.Cluster
	t         *testing.T
	catalogue *catalogue.Catalogue
	writes    *faultyWrites
}

func newSlowNode(t *testing.T) *slowNode {
	c, faulty, writes := withFaultyCatalogue(t)
	return &slowNode{Cluster: c, t: t, catalogue: faulty, writes: writes}
}

// beforeWrite calls meanwhile just before the next step is committed.
func (n *slowNode) beforeWrite(meanwhile func()) {
	n.writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
		n.writes.fault = nil
		meanwhile()
		return commit()
	}
}

// give runs a command that its author gave some time ago, since when the log has not changed.
func (n *slowNode) give(what string, age time.Duration, names ...string) error {
	ctx := catalogue.WithActor(n.t.Context(), catalogue.Actor{Who: "operator/ana", Serial: "1"})
	require.NoError(n.t, n.catalogue.Sync(ctx))
	last, _, err := n.catalogue.AuditLog.Mark().Read()
	require.NoError(n.t, err)
	intent := originapi.Action{What: what, Objects: trust.Subjects(trust.RoleTablet, names...)}
	order := catalogue.Order{Intent: intent, Seen: originapi.NewMark(last, time.Now().Add(-age))}
	_, err = n.catalogue.Commands.Once(ctx, order, func(ctx context.Context) (any, error) {
		if what == "token" {
			return n.catalogue.Credentials.IssueTokens(ctx, originapi.TokenRequest{Role: trust.RoleTablet, Names: names})
		}
		return n.catalogue.Credentials.RevokeOne(ctx, n.Authority, originapi.Subject{Role: trust.RoleTablet, Name: names[0]})
	})
	return err
}

func (n *slowNode) revoke(name string) {
	require.NoError(n.t, n.Operator.Revoke(n.t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name}))
}

func (n *slowNode) token(name string) trust.Token {
	tokens, err := n.Operator.Tokens(n.t.Context(), trust.RoleTablet, []string{name})
	require.NoError(n.t, err)
	return tokens[0]
}

func (n *slowNode) enrol(token trust.Token) error {
	_, err := n.Operator.Enrol(n.t.Context(), n.Authority.Bundle, token)
	return err
}

func TestALateCommandUndoesNothingThatCameBetweenItsCheckAndItsWrite(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		n := newSlowNode(t)
		var many []string
		for i := range 300 {
			many = append(many, fmt.Sprint("bus-", i))
		}
		for _, names := range [][]string{{"stolen"}, many} {
			n.beforeWrite(func() { n.revoke(names[len(names)-1]) })
			err := n.give("token", time.Minute, names...)
			require.Equal(t, http.StatusPreconditionFailed, wire.Status(err), "tokens for %d names", len(names))
		}
		require.NoError(t, n.give("token", time.Minute, many...), "its own steps are no later change")

		var token trust.Token
		n.beforeWrite(func() { token = n.token("found") })
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(n.give("revoke", time.Minute, "found")))
		n.beforeWrite(func() { require.NoError(t, n.enrol(token)) })
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(n.give("revoke", time.Minute, "found")))
	})
}

func TestALateTokenWhoseWriteTimedOutIsNotRefusedForItsOwnSake(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		n := newSlowNode(t)
		n.writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			n.writes.fault = nil
			_, _ = commit()
			return nil, context.DeadlineExceeded
		}
		require.NoError(t, n.give("token", time.Minute, "bus"))
	})
}

func TestARunOfTokensDoesNotFendOffARevocation(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		n := newSlowNode(t)
		var last trust.Token
		n.writes.fault = func(commit func() (*clientv3.TxnResponse, error)) (*clientv3.TxnResponse, error) {
			last = n.token("stolen")
			return commit()
		}
		require.NoError(t, n.give("revoke", -time.Second, "stolen"))
		require.Equal(t, http.StatusForbidden, wire.Status(n.enrol(last)))
	})
}

func TestAClockThatIsAheadErasesNoToken(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		n := newSlowNode(t)
		first := n.token("bus")
		n.catalogue.Clock = func() time.Time { return time.Now().AddDate(0, 0, 40) }
		require.NoError(t, n.give("token", 0, "bus"))
		require.NoError(t, n.enrol(first))
	})
}

func TestARevocationWhoseSecondWriteIsHeldUpVoidsNoLaterToken(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		n := newSlowNode(t)
		var later trust.Token
		n.beforeWrite(func() {
			n.token("found")
			n.beforeWrite(func() {
				later = n.token("found")
				time.Sleep(1500 * time.Millisecond) // The command is then late, and its write has not timed out.
			})
		})
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(n.give("revoke", time.Second, "found")))
		if later != "" { // On a slow machine it was late before its second write.
			require.NoError(t, n.enrol(later))
		}
	})
}
