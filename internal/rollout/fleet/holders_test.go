package fleet_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestAPassOrALeaseWorksOnlyForItsHolder(t *testing.T) {
	t.Parallel()
	r, ctx := &rig{t: t, Cluster: origintest.New(t, 1)}, t.Context()
	r.Configs[0].Mount, r.Configs[0].LongestLease = fleet.Config{}.Mount, time.Second
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	r.load(city, false)
	r.hold(true)
	r.enrol(city.APs[0].Name)
	r.publish("film", 1)
	require.NoError(t, r.Operator.SetLease(ctx, originapi.LeaseTerm{Seconds: 1}))
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
	site, holder := r.sites[0].config.Address, r.Credential(trust.RoleTablet, "holder")

	passes := map[string]originapi.Pass{}
	passes["over cellular"], err = r.Client(holder).Lookup(ctx, "film", "nonce")
	require.NoError(t, err)
	passes["through a site"], err = r.visit(site, holder).Lookup(ctx, "film", "nonce")
	require.NoError(t, err)
	held, err := originapi.NoLease(lease.Mark{}, nil).Renew(ctx, r.Authority.Bundle, r.visit(site, holder))
	require.NoError(t, err)
	extract, _ := held.Catalogue.Find("film")
	passes["by lease"], err = held.Pass(extract)
	require.NoError(t, err)
	passes["renewed over cellular"], err = r.Client(holder).RenewPass(ctx, passes["by lease"])
	require.NoError(t, err)
	passes["renewed through a site"], err = r.visit(site, holder).RenewPass(ctx, passes["over cellular"])
	require.NoError(t, err)
	_, err = r.Operator.Withdraw(ctx, "film")
	require.NoError(t, err)

	film := extract.Entry
	body, err := r.visit(site, holder).OpenBlobByPass(ctx, passes["by lease"], film.Manifest, 0)
	require.NoError(t, err)
	manifest, err := io.ReadAll(body)
	require.NoError(t, err)
	// accepted reports whether each way of showing a pass has worked.
	accepted := func(who *trust.Credential, pass originapi.Pass) []bool {
		_, _, atOrigin := r.Client(who).OpenTracks(ctx, film.Tracks[0], pass)
		_, forBlob := r.visit(site, who).OpenBlobByPass(ctx, pass, film.Manifest, 0)
		withManifest := r.visit(site, who).Manifest(ctx, apapi.SignedManifest{Lookup: pass, Manifest: manifest})
		welcome, err := r.visit(site, who).hello(apapi.Hello{Tablet: 1, Pass: pass, Looks: []bidding.Look{{Track: film.Tracks[0]}}})
		require.NoError(t, err)
		_, renewing := r.visit(site, who).RenewPass(ctx, pass)
		require.Contains(t, []int{0, http.StatusGone}, wire.Status(renewing))
		return []bool{atOrigin == nil, forBlob == nil, withManifest == nil, !welcome.WantsManifest, renewing == nil}
	}
	sameName, other := r.Credential(trust.RoleTablet, "holder"), r.Credential(trust.RoleTablet, "other")
	for how, pass := range passes {
		require.NotContains(t, accepted(sameName, pass), false, how)
		require.NotContains(t, accepted(other, pass), true, how)
		require.NotContains(t, accepted(holder, pass.WithSalt(nil)), true, "%s: what the origin sees of it fits no name", how)
	}
}
