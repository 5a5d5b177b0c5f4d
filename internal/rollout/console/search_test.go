package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
)

func TestSearchesPassOverAccentsAndSpareSpaces(t *testing.T) {
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, newFakeOrigin()).URL()))
	b.WaitFor(`state.sites.length && state.titles.length`)
	for _, typed := range []string{"bolhao", "Bolhão "} {
		require.Equal(t, []bool{true, true}, browsertest.Eval[[]bool](b, fmt.Sprintf(`
			state.sites[0].name = state.titles[0].name = "Bolhão";
			byId("site").value = byId("title").value = %q;
			showSites();
			showMatches();
			["sites", "matches"].map((id) => byId(id).textContent.includes("Bolhão"))`, typed)), typed)
	}
}

func TestTheSearchFollowsATitleThatTakesAnothersPlace(t *testing.T) {
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, newFakeOrigin()).URL()))
	b.WaitFor(`state.status`)
	require.True(t, browsertest.Eval[bool](b, `
		let asked = false;
		feeds.titles.refresh = () => (asked = true);
		followStatus({...state.status, catalogue: "another"});
		asked`))
}
