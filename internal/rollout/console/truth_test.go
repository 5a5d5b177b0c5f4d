package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
)

func openConsole(t *testing.T) (*browsertest.Browser, *fakeOrigin) {
	origin := newFakeOrigin()
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, origin).URL()))
	b.WaitFor(`state.status && state.sites.length && state.titles.length && byId("devices").textContent && byId("groups").textContent`)
	return b, origin
}

func TestTheSearchCountsWhatItLeavesOutAndDropsWhatHasEnded(t *testing.T) {
	b, _ := openConsole(t)
	shown := browsertest.Eval[string](b, `
		state.titles = [..."abcdefgh"].map((letter) => ({ name: "harbour " + letter }));
		state.titles.unshift({ name: "harbour!", until: "2001-01-01T00:00:00Z" });
		showMatches();
		byId("matches").textContent`)
	require.NotContains(t, shown, "harbour!")
	require.Contains(t, shown, "and 2 more")
}

func TestATitleOutsideItsDatesIsNotSaidToPlay(t *testing.T) {
	b, _ := openConsole(t)
	for dates, want := range map[string]string{`from: "2999-01-01T00:00:00Z"`: "not yet licensed", `until: "2001-01-01T00:00:00Z"`: "no longer licensed"} {
		shown := browsertest.Eval[string](b, `
			state.titles = [{ name: "bear", `+dates+` }];
			showCopies({ title: state.title = "bear", tracks: [] });
			byId("copies").textContent`)
		require.Contains(t, shown, want)
		require.NotContains(t, shown, "plays")
	}
}

func TestATitlesCardIsNoTrack(t *testing.T) {
	b, _ := openConsole(t)
	require.NotContains(t, browsertest.Eval[string](b, `
		showCopies({ title: state.title = "bear", tracks: ["a.m3u8", "/card"].map((playlist) => ({ playlist, by_position: [1] })) });
		byId("copies").textContent`), "/card")
}

func TestNothingIsClaimedOfAnOriginThatDoesNotAnswer(t *testing.T) {
	b, origin := openConsole(t)
	origin.down.Store(true)
	b.Do(chromedp.Click(chromedp.CSS("#matches button")))
	b.WaitFor(`feeds.status.failure && feeds.copies.failure`)
	require.NotContains(t, browsertest.Eval[string](b, `byId("origins").textContent`), "leader")
	require.NotContains(t, browsertest.Eval[string](b, `describe(state.aps[900])`), "0 chunks")
	require.Contains(t, browsertest.Eval[string](b, `document.querySelector(".legend").textContent`), "not counted (11,280)")
	require.Contains(t, browsertest.Eval[string](b, `byId("copies").textContent`), "can't be counted")
}

func TestARevokedSiteIsNotMerelyDown(t *testing.T) {
	b, _ := openConsole(t)
	require.Equal(t, []bool{true, true}, browsertest.Eval[[]bool](b, `
		Object.assign(state.sites[0], { name: "stolen", revoked: true });
		["", "stolen"].map((typed) => {
			byId("site").value = typed;
			showSites();
			return byId("sites").textContent.includes("revoked");
		})`))
}

func TestTypingASitesWholeNameShowsItOnTheMap(t *testing.T) {
	b, _ := openConsole(t)
	require.Contains(t, browsertest.Eval[string](b, `
		byId("site").value = state.aps[5000].name.toLowerCase();
		byId("site").dispatchEvent(new Event("input"));
		document.querySelector(".tip").textContent`), "none can join")
}

func TestASearchThatFindsNoDeviceSaysSo(t *testing.T) {
	b, _ := openConsole(t)
	require.Contains(t, browsertest.Eval[string](b, `readDevices().then((all) => {
		byId("device").value = "zeppelin";
		showDevices({ ...all, matches: 0, devices: [] });
		return byId("devices").textContent;
	})`), "No device matches")
}

func TestARefreshLeavesTheFocusOnItsButton(t *testing.T) {
	b, _ := openConsole(t)
	b.Do(chromedp.Click(chromedp.CSS("#matches button:last-of-type")))
	b.WaitFor(`document.querySelector("#copies button")`)
	require.Equal(t, []bool{true, true, true}, browsertest.Eval[[]bool](b, `readCopies().then((copies) => {
		const refreshes = { matches: showMatches, copies: () => showCopies(copies), sites: () => followSites(state.sites.slice(1)) };
		return Object.entries(refreshes).map(([id, refresh]) => {
			byId(id).querySelector("button").focus();
			refresh();
			return document.activeElement === byId(id).querySelector("button");
		});
	})`))
}

func TestOnAPhoneNoShortWordIsBroken(t *testing.T) {
	b, _ := openConsole(t)
	b.Do(chromedp.EmulateViewport(320, 740, chromedp.EmulateMobile))
	require.Empty(t, browsertest.Eval[[]string](b, `{
		showStatus({ ...state.status, origins: [{ name: "harbourside", up: true, aps: 4000, version: "v0.0.0-20270109101500-15b209ea1234" }] });
		const broken = [], texts = document.createTreeWalker(document.querySelector("aside"), NodeFilter.SHOW_TEXT);
		while (texts.nextNode()) {
			for (const { 0: word, index } of texts.currentNode.data.matchAll(/(?<!\S)[a-z]+(?!\S)/gi)) {
				const range = new Range();
				range.setStart(texts.currentNode, index);
				range.setEnd(texts.currentNode, index + word.length);
				if (range.getClientRects().length > 1) broken.push(word);
			}
		}
		broken }`))
	require.LessOrEqual(t, browsertest.Eval[int](b, `document.documentElement.scrollWidth`), 320)
	b.Screenshot("console-phone")
}
