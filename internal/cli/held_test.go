package cli_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (d desk) restore(saved string) {
	d.Stop(0)
	d.Configs[0].Dir = d.t.TempDir()
	_, err := origin.Restore(d.t.Context(), saved, d.Configs[0].Storage, d.Authority.Bundle)
	require.NoError(d.t, err)
	d.StartAll()
}

// enrolSites gives the last one's link.
func (d desk) enrolSites(names ...string) (link *originapi.Client) {
	tokens, err := d.Operator.Tokens(d.t.Context(), trust.RoleAP, names)
	require.NoError(d.t, err)
	for _, token := range tokens {
		credential, err := d.Operator.Enrol(d.t.Context(), d.Authority.Bundle.Public(), token)
		require.NoError(d.t, err)
		link = d.Client(credential)
	}
	return link
}

func (d desk) ageOf(name string) *int {
	manifest, err := d.Operator.Manifest(d.t.Context(), d.entry(name).Manifest)
	require.NoError(d.t, err)
	return manifest.Details.Age
}

func TestTheStepsAfterARestoreLoseNoFilmAndOpenNoneThatWasTakenDown(t *testing.T) {
	d, saved, ctx := newDesk(t, fleet.Config{}.Mount), t.TempDir(), t.Context()
	site, link := withhold.Open(withhold.Config{Bundle: d.Authority.Bundle}), d.enrolSites("quay")
	d.film("film", "red")
	const headings = "title,path,age,synopsis"
	d.do("publish", d.write("list.csv", headings, "mended,film,6,Old", "listed,film,6,Old", "raised,film,6,Old", "banned,film,6,Old"))
	d.do("backup", saved)
	d.do("publish", d.write("list.csv", headings, "mended,film,6,New", "listed,film,6,New", "raised,film,18,Old"))
	d.do("withdraw", "banned")
	all := []string{"purge", "mended", "listed", "raised", "banned"}
	d.do(all...)
	require.NoError(t, site.CatchUp(ctx, link))

	d.restore(saved)
	published := make(chan error)
	go func() {
		_, err := d.try("publish", d.write("list.csv", "title,path", "listed,film", "new,film"))
		published <- err
	}()
	select {
	case err := <-published:
		t.Fatal("the publisher has not waited: ", err)
	case <-time.After(time.Second):
	}
	require.NoError(t, site.CatchUp(ctx, link))
	require.NoError(t, site.HandBack(ctx, link, site.Version()))
	require.NoError(t, <-published)
	assert.Nil(t, d.ageOf("listed"), "nothing is taken over from a held title")

	assert.Contains(t, d.do(all...), "banned: kept version 1, which is held as taken down")
	var status fleetapi.Status
	require.NoError(t, json.Unmarshal([]byte(d.do("status", "--json")), &status))
	assert.Empty(t, status.Problem)
	assert.Regexp(t, "held as replaced.*mended.*held as taken down.*banned.*held as recalled.*raised", status.State.Text)
	assert.Regexp(t, `banned +withdrawn \(held as taken down\)`, d.do("held"))

	assert.Contains(t, d.do("held", "let-back", "--all"), "banned: stays held as taken down")
	assert.Equal(t, new(6), d.ageOf("mended"))
	assert.Contains(t, d.do("held", "purge", "--all"), "raised: stays held as recalled")
	_, err := d.try("held", "purge", "raised", "mended")
	require.ErrorContains(t, err, `no title "mended" is held`)
	assert.Contains(t, d.do("held", "let-back", "raised"), "unrated")
	assert.Nil(t, d.ageOf("raised"))
	for name, state := range map[string]originapi.State{"mended": originapi.Live, "listed": originapi.Live, "raised": originapi.Live, "banned": originapi.Unknown} {
		assert.Equal(t, state, d.entry(name).State, name)
	}
	assert.NotContains(t, d.do("status"), "held")
}

func TestARestoredOriginAwaitsNoRetiredSite(t *testing.T) {
	d, saved := newDesk(t, fleet.Config{}.Mount), t.TempDir()
	for _, name := range []string{"retired", "retired later"} {
		d.do("aps", "add", name, "--lon", "10", "--lat", "50")
	}
	d.enrolSites("retired", "retired later")
	d.do("aps", "retire", "retired")
	d.do("backup", saved)

	d.restore(saved)
	awaited, err := d.Operator.Awaited(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"retired later"}, awaited.Sites)
	d.do("aps", "retire", "retired later")
	d.do("publish", d.film("film", "red"))
}
