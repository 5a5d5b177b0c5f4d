package fleet_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// isAdoption finds an entry that may stand anywhere. These tests' operators were issued, so each goes on record at
// some time after its first request.
func isAdoption(a originapi.Action) bool {
	return a.What == "renew" && a.Detail == "a credential that was not on record"
}

func (r *rig) auditLog() (lines []string) {
	require.NoError(r.t, r.Operator.Audit(r.t.Context(), time.Time{}, func(a originapi.Action) error {
		require.Equal(r.t, "127.0.0.1", a.From)
		if isAdoption(a) {
			return nil
		}
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(a.Who, a.What, a.Objects, a.Detail, a.Problem)), " "))
		return nil
	}))
	return lines
}

func TestTheAuditLogNamesWhoChangedWhat(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		follower := (leaderOf(&status) + 1) % 3
		ana := r.Client(r.Credential(trust.RoleOperator, "ana"), follower)
		viaFollower := fleetapi.NewClient(ana)
		r.Await(func() error {
			_, err := viaFollower.Status(ctx)
			return err
		})

		r.publish("film", 1)
		_, err := ana.Withdraw(ctx, "film")
		require.NoError(t, err)
		_, err = ana.Purge(ctx, "film")
		require.NoError(t, err)
		require.NoError(t, viaFollower.Register(ctx, []fleetapi.Site{{Name: "corner"}}))
		r.credential("corner")
		require.NoError(t, viaFollower.Revoke(ctx, []string{"corner"}))
		require.Error(t, viaFollower.Retire(ctx, []string{"nowhere"}))
		claimed := http.Header{"Roadside-Actor": {"who=operator/rui"}}
		answer, err := ana.Do(ctx, originapi.Request{Method: http.MethodPost, Path: originapi.PathSweep, Header: claimed})
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())

		want := r.auditLog()
		require.Len(t, want, 9)
		for i, start := range []string{
			"operator/test publish [film] version 1",
			"operator/ana withdraw [film] version 1",
			"operator/ana purge [film] versions before 2",
			`operator/ana aps [ap/corner] [{"name":"corner"`,
			"operator/test token [ap/corner]",
			"ap/corner enrol [ap/corner]",
			"operator/ana revoke [ap/corner]",
			`operator/ana aps/retire [ap/nowhere] {"names":["nowhere"]} no access point is registered`,
			"operator/ana purge [] uploads",
		} {
			require.True(t, strings.HasPrefix(want[i], start), "%q is not %q", want[i], start)
		}
		err = r.Client(r.Credential(trust.RoleMonitor, "m")).Audit(ctx, time.Time{}, nil)
		require.Equal(t, http.StatusForbidden, wire.Status(err))

		r.Stop(follower)
		require.Equal(t, want, r.auditLog(), "the node that took the requests is lost")

		dir := t.TempDir()
		_, err = backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
		require.NoError(t, err)
		r.Stop((follower+1)%3, (follower+2)%3)
		for i := range r.Configs {
			r.Configs[i].Dir = t.TempDir()
		}
		_, err = origin.Restore(ctx, dir, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
		r.StartAll()
		r.publish("sequel", 2)
		require.Equal(t, append(want, "operator/test publish [sequel] version 1"), r.auditLog())
	})
}

func TestALongAuditLogIsReadWholeAndInOrder(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		var want []string
		for i := range 260 { // over a page
			require.NoError(t, r.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint(i)}))
			want = append(want, fmt.Sprintf("operator/test revoke [tablet/%d]", i))
		}
		require.Equal(t, want, r.auditLog())
	})
}

func TestTheAuditLogIsReadFromAGivenTime(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.must(d.asAdmin("credentials", "revoke", "tablet", "earlier", "--unrecorded"))
	between := time.Now()
	d.must(d.asAdmin("credentials", "revoke", "tablet", "later", "--unrecorded"))
	var objects []string
	require.NoError(t, d.Operator.Audit(t.Context(), between, func(a originapi.Action) error {
		if !isAdoption(a) {
			objects = append(objects, a.Objects...)
		}
		return nil
	}))
	require.Equal(t, []string{"tablet/later"}, objects)
	require.Contains(t, d.must(d.asAdmin("audit", "--since", "1h")), "tablet/earlier")
	require.NotContains(t, d.must(d.asAdmin("audit", "--since", "1ns")), "tablet/")
	err := d.Operator.Call(t.Context(), wire.JSON, http.MethodGet, originapi.PathAudit+"?since=yesterday", nil, nil)
	require.Equal(t, http.StatusBadRequest, wire.Status(err))
}
