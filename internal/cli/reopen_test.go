package cli_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestARestoredOriginNamesTheSitesThatItAwaitsAndTakesBackTheAgeLimit(t *testing.T) {
	d, saved, ctx := newDesk(t, fleet.Config{}.Mount), t.TempDir(), t.Context()
	tokens, err := d.Operator.Tokens(ctx, trust.RoleAP, []string{"quay", "hill"})
	require.NoError(t, err)
	var credential *trust.Credential
	for _, token := range tokens {
		credential, err = d.Operator.Enrol(ctx, d.Authority.Bundle.Public(), token)
		require.NoError(t, err)
	}
	d.do("settings", "set", "age-limit=16")
	d.do("backup", saved)
	d.do("settings", "set", "age-limit=12")
	d.do("settings", "set", "age-limit=6", "--group", "school")
	hill, link := withhold.Open(withhold.Config{Bundle: d.Authority.Bundle}), d.Client(credential)
	require.NoError(t, hill.CatchUp(ctx, link))

	d.Stop(0)
	d.Configs[0].Dir = t.TempDir()
	_, err = origin.Restore(ctx, saved, d.Configs[0].Storage, d.Authority.Bundle)
	require.NoError(t, err)
	d.StartAll()
	d.do("settings", "set", "cellular-cap=5GB") // That is no word on the age limit.
	require.NoError(t, hill.CatchUp(ctx, link))
	require.Equal(t, new(6), hill.AgeLimit(hill.Version(), "school"), "the restored origin's answers vouch for nothing")
	require.NoError(t, hill.HandBack(ctx, link, hill.Version()))
	require.Regexp(t, `age-limit +12 (.|\n)*cellular-cap +5GB.*\nage-limit +6 +school`, d.do("settings"))

	var status fleetapi.Status
	require.NoError(t, json.Unmarshal([]byte(d.do("status", "--json")), &status))
	require.Equal(t, []string{"quay"}, status.Awaited, "one of two is not most")
	require.Regexp(t, `1 more .*quay.*roadside reopen`, status.Problem)
	require.False(t, status.Settled)
	require.Equal(t, "the origin is open, without the lists of quay\n", d.do("reopen"))
	require.NotContains(t, d.do("status"), "reopen")
	require.Equal(t, "the origin was open already\n", d.do("reopen"))

	d.do("settings", "set", "age-limit=18")
	require.NoError(t, hill.HandBack(ctx, link, hill.Version()))
	require.NoError(t, hill.CatchUp(ctx, link))
	require.Equal(t, new(18), hill.AgeLimit(withheld.Version{}, ""), "the operator's later word stands")
	require.Equal(t, new(6), hill.AgeLimit(withheld.Version{}, "school"))
	require.False(t, hill.Owes(hill.Version()))
}
