package fleet_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) revoke(role trust.Role, names ...string) {
	for _, name := range names {
		require.NoError(r.t, r.Operator.Revoke(r.t.Context(), originapi.Subject{Role: role, Name: name}))
	}
}

func TestTheLastReleasesStreamCarriesOnlyTheRevocationsThatAreNew(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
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
	})
}

// subjectsIn gives those of the entries in some parts, and the version that the parts lead to.
func (r *rig) subjectsIn(signed originapi.Parts) (subjects []string, to withheld.Version) {
	parts, err := withhold.Verify(r.Authority.Bundle, signed)
	require.NoError(r.t, err)
	for _, part := range parts {
		to = part.To
		for _, entry := range part.Entries {
			subjects = append(subjects, entry.Subject)
		}
	}
	return subjects, to
}

func TestATabletIsSentOnlyWhatIsNewInTheList(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		r.revoke(trust.RoleAP, "a", "b")
		r.enrol("corner")
		tablet := r.visit(r.sites[0].config.Address, r.Authority.Bundle)
		after := func(has withheld.Version) (subjects []string, to withheld.Version) {
			r.Await(func() error {
				parts, err := tablet.Withheld(t.Context(), has)
				subjects, to = r.subjectsIn(parts)
				if err == nil && len(subjects) == 0 {
					return fmt.Errorf("nothing follows %v", has)
				}
				return err
			})
			return subjects, to
		}
		subjects, first := after(withheld.Version{})
		require.Equal(t, []string{"ap/a", "ap/b"}, subjects)
		r.revoke(trust.RoleAP, "c")
		subjects, _ = after(first)
		require.Equal(t, []string{"ap/c"}, subjects)
	})
}
