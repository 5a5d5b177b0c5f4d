package ap

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

func TestASiteThatStartsCutOffHearsFromTabletsWhoIsRevoked(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		o.terms.Store(&originapi.PassTerms{Now: time.Now().Unix()})
		s, stolen := o.site(0), o.issue(trust.RoleAP, "stolen")
		s.stop()
		o.refusal.Store(http.StatusServiceUnavailable)
		s.start()
		isRefused := func() bool {
			answer, _ := s.plain(stolen, http.MethodGet, apapi.PathPeerChunks+"1/0", "", nil)
			return answer.StatusCode == http.StatusForbidden
		}
		list := trust.RevocationList{Version: trust.ListVersion{Era: 1, Revision: 9}, Only: map[string]string{stolen.Subject(): ""}}
		tablet := s.visit(1, nil)
		wanted := func() *trust.ListVersion {
			welcome, err := tablet.Hello(t.Context(), apapi.Hello{Tablet: 1})
			require.NoError(t, err)
			return welcome.WantsRevocations
		}
		require.Equal(t, &trust.ListVersion{}, wanted())
		other, err := trust.NewAuthority()
		require.NoError(t, err)
		require.Error(t, tablet.TellRevocations(t.Context(), []trust.Signed{other.Notice(list)}))
		require.False(t, isRefused())

		require.NoError(t, tablet.TellRevocations(t.Context(), []trust.Signed{o.authority.Notice(list)}))
		require.True(t, isRefused())
		require.Equal(t, &list.Version, wanted())

		o.refusal.Store(0)
		eventually(t, s.upstream.wasHeard)
		require.False(t, isRefused(), "the origin's own list overrules a tablet's")
		tablet = s.visit(1, nil)
		require.Nil(t, wanted())
	})
}
