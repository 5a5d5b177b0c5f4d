// Polls the operator's API, and drives the map and the search for a title.
"use strict";

const map = new CityMap(byId("map"));
const state = { status: null, aps: [], titles: [], layer: "Health", title: null, held: [], chunks: 0 };

const healthScale = {
  classes: [
    { label: "retired", colour: "#b9c0ca" }, { label: "up", colour: "#2c7fb8" }, { label: "filling", colour: "#f2c14e" },
    { label: "reconnecting", colour: "#ec8436" }, { label: "new", colour: "#8a4fbf" }, { label: "down", colour: "#b3202c" }],
  classOf(label) { return this.classes.findIndex((c) => c.label === label); },
};
const loadScale = shareScale([0.25, 0.5, 0.75, 0.9], "not up");
const heldLayer = "Share of title held";
const heldShares = shareScale([0.02, 0.1, 0.25, 0.5], "none");
const heldScale = {
  classes: [...heldShares.classes, { label: "down", colour: "#1c2430" }],
  classOf: (value) => (value === "down" ? heldShares.classes.length : heldShares.classOf(value)),
};
const ifUp = (value) => (ap) => (ap.health === "up" ? value(ap) : null);
const layers = {
  "Health": [healthScale, (ap) => (ap.health === "up" && ap.missing_bytes > 0 ? "filling" : ap.health)],
  "Late share": [shareScale([0.01, 0.05, 0.1, 0.25], "not up"), ifUp((ap) => ap.load.late_share)],
  "Radio": [loadScale, ifUp((ap) => ap.load.radio)],
  "Backhaul": [loadScale, ifUp((ap) => ap.load.backhaul)],
  [heldLayer]: [heldScale, (ap) => (ap.health === "down" ? "down" : state.held[ap.index] / state.chunks || null)],
};

function describe(ap) {
  const lines = [ap.name, `${ap.health}, in ${ap.district || "no district"}`];
  if (ap.health === "up") {
    lines.push(`${ap.load.tablets} tablets, ${percent(ap.load.late_share)} late`,
      `radio ${percent(ap.load.radio)}, backhaul ${percent(ap.load.backhaul)} (${percent(ap.load.fill)} for filling)`,
      `placement ${ap.placement ?? "none"}, ${bytes(ap.missing_bytes)} to fill`);
  }
  if (state.title !== null) lines.push(`${count(state.held[ap.index] ?? 0)} chunks of ${state.title}`);
  return lines.join("\n");
}

function showMap() {
  const { aps } = state, [scale, value] = layers[state.layer];
  map.show(aps, scale, (i) => value(aps[i]), (i) => describe(aps[i]));
  for (const button of byId("layers").children) button.ariaPressed = button.textContent === state.layer;
}

function showMatches() {
  const shown = 6, wanted = byId("title").value.toLowerCase();
  const matches = state.titles.filter((title) => title.name.toLowerCase().includes(wanted));
  matches.sort((a, b) => a.name.length - b.name.length);
  byId("matches").replaceChildren(...matches.slice(0, shown).map(({ name }) =>
    element("button", { onclick: () => chooseTitle(name) }, name)));
  if (!matches.length) byId("matches").append(line("No title matches.", "faint"));
}

function chooseTitle(title) {
  state.title = title;
  state.layer = heldLayer;
  showTracks([], [line("Counting.", "faint")]);
  feeds.copies.refresh();
}

// readCopies answers for a title that has been withdrawn too, since that is no failure of the origin's.
async function readCopies() {
  const { title } = state;
  if (title === null) return { title };
  try {
    return await get(`copies?title=${encodeURIComponent(title)}`);
  } catch (error) {
    if (error.status === 404) return { title, gone: true };
    throw error;
  }
}

function showCopies({ title, gone, placement, tracks }) {
  if (title === null || title !== state.title) return; // another was chosen meanwhile
  if (gone) return showTracks([], [line(`${title} is no longer in the catalogue.`, "warn")]);
  if (!tracks?.some((track) => track.by_position?.some(Boolean))) {
    return showTracks([], [line(`No access point that is up holds ${title}. It plays from the origin.`)]);
  }
  const curves = tracks.map((t) => ({ name: tracks.length > 1 ? t.playlist : title, copies: t.by_position ?? [] }));
  showTracks(tracks, [line(`In placement ${placement}, on access points that are up:`, "faint"), copiesChart(curves, 410, 150)]);
}

function showTracks(tracks, parts) {
  byId("copies").replaceChildren(...parts);
  state.chunks = tracks.reduce((sum, track) => sum + (track.by_position?.length ?? 0), 0);
  state.held = [];
  for (const track of tracks) track.by_ap?.forEach((chunks, ap) => { state.held[ap] = (state.held[ap] ?? 0) + chunks; });
  showMap();
}

// followStatus reads the slower feeds again as soon as the status shows that they have changed.
function followStatus(status) {
  const before = state.status;
  state.status = status;
  showStatus(status);
  if (!before) return;
  const changed = (part) => part(status) !== part(before);
  if (changed((s) => s.titles) || changed((s) => s.unplaced_titles)) feeds.titles.refresh();
  if (changed((s) => s.fleet.total)) feeds.roads.refresh();
  if (changed((s) => s.active?.number) || changed((s) => s.fleet.up) || changed((s) => s.fleet.down)) {
    feeds.aps.refresh();
    feeds.copies.refresh();
  }
}

// showHeadline dims the page, and says why, while any feed is failing.
function showHeadline() {
  const failure = Object.values(feeds).find((feed) => feed.failure)?.failure;
  document.body.classList.toggle("stale", Boolean(failure));
  if (failure) showState(`Out of date: ${failure}`, "bad");
  else if (state.status) showSummary(state.status);
}

// The status is small, and is what shows that the origin has stopped. Its patience allows for one
// silent node, which the gateway passes over after 2 s. The others are megabytes in a large city.
const feeds = {
  status: new Feed({ everyMs: 1000, patienceMs: 3000, read: () => get("status"), use: followStatus }),
  aps: new Feed({ everyMs: 5000, read: () => get("aps"), use(aps) { state.aps = (aps ?? []).filter((ap) => ap.lon || ap.lat); showMap(); } }),
  copies: new Feed({ everyMs: 5000, read: readCopies, use: showCopies }),
  roads: new Feed({ everyMs: 300000, read: () => get("roads"), use: (roads) => map.setRoads(roads.segments ?? []) }),
  titles: new Feed({
    everyMs: 30000, read: () => get("titles"),
    use(titles) { state.titles = (titles ?? []).filter((title) => title.state === "live"); showMatches(); },
  }),
};

byId("layers").append(...Object.keys(layers).map((name) =>
  element("button", { onclick() { state.layer = name; showMap(); } }, name)));
byId("title").addEventListener("input", showMatches);
showMap();
for (const feed of Object.values(feeds)) feed.start(showHeadline);
