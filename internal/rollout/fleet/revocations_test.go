package fleet_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) revoke(role trust.Role, names ...string) {
	for _, name := range names {
		require.NoError(r.t, r.Operator.Revoke(r.t.Context(), originapi.Subject{Role: role, Name: name}))
	}
}

func TestAStreamCarriesOnlyTheRevocationsThatAreNew(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
	client := r.Client(r.credential("corner"))
	connect := func() (next func(wants *trust.ListVersion) *trust.RevocationList) {
		stream, err := fleetapi.OpenStream(t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
		require.NoError(t, err)
		t.Cleanup(stream.Close)
		return func(wants *trust.ListVersion) *trust.RevocationList {
			for ; ; wants = nil {
				var news fleetapi.News
				require.NoError(t, stream.Send(&fleetapi.Beat{Revocations: wants}))
				require.NoError(t, stream.Receive(1<<20, &news))
				if news.Revocations != nil {
					return news.Revocations
				}
			}
		}
	}
	r.revoke(trust.RoleTablet, "a", "b")
	next := connect()
	first := next(new(trust.ListVersion))
	require.Len(t, first.Only, 2)
	r.revoke(trust.RoleTablet, "c")
	require.Equal(t, map[string]string{"tablet/c": ""}, next(nil).Only)
	require.Len(t, next(new(trust.ListVersion)).Only, 3, "it asked for the whole list")
	require.Equal(t, map[string]string{"tablet/c": ""}, connect()(&first.Version).Only)
}

func TestATabletIsSentOnlyTheAccessPointsThatAreNewlyRevoked(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
	r.revoke(trust.RoleAP, "a", "b")
	r.enrol("corner")
	tablet := r.visit(r.sites[0].config.Address, r.Authority.Bundle)
	after := func(has trust.ListVersion) *trust.RevocationList {
		var lists []*trust.RevocationList
		r.Await(func() (err error) {
			lists, err = tablet.Revocations(t.Context(), has)
			if err == nil && len(lists) == 0 {
				return fmt.Errorf("nothing follows %v", has)
			}
			return err
		})
		require.Len(t, lists, 1)
		list, err := r.Authority.Bundle.OpenNotice(lists[0].Notice)
		require.NoError(t, err)
		return list
	}
	first := after(trust.ListVersion{})
	require.Len(t, first.Only, 2)
	r.revoke(trust.RoleTablet, "bus")
	r.revoke(trust.RoleAP, "c")
	require.Equal(t, map[string]string{"ap/c": ""}, after(first.Version).Only)
}
