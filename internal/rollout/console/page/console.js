// Polls the operator's API, and drives the map and the search for a title.
"use strict";

const map = new CityMap(byId("map"));
// Of the sites, aps are those that have a position.
const state = { status: null, sites: [], aps: [], titles: [], layer: "Health", title: null, tracks: [], counted: false, playlist: null, held: [] };

const healthScale = {
  classes: [
    { label: "retired", colour: "#b9c0ca" }, { label: "up", colour: "#2c7fb8" }, { label: "filling", colour: "#f2c14e" },
    { label: "reconnecting", colour: "#ec8436" }, { label: "new", colour: "#8a4fbf" }, { label: "away", colour: "#7a5c3a" },
    { label: "radio slow", colour: "#d95fb0" }, { label: "radio quiet", colour: "#1c2430" }, { label: "down", colour: "#b3202c" }],
  classOf(label) { return this.classes.findIndex((c) => c.label === label); },
};
const loadScale = shareScale([0.25, 0.5, 0.75, 0.9], "not up");
const heldLayer = "Share of title held";
const heldShares = shareScale([0.02, 0.1, 0.25, 0.5], "none", ["#cfe3d4", "#9ccbae", "#5fae8a", "#2b8a6e", "#0b5446"]);
const heldScale = {
  classes: [...heldShares.classes, { label: "down", colour: "#b3202c" }, { label: "not counted", colour: "#7a5c3a" }],
  classOf(value) { return typeof value === "string" ? this.classes.findIndex((c) => c.label === value) : heldShares.classOf(value); },
};
// The map shows one of a title's tracks at a time, since a whole rung is all that a passenger needs.
// It begins with the first that has any copy: a title that few watch has none of its largest rung.
const shownTrack = () => state.tracks.find((track) => track.playlist === state.playlist) ?? state.tracks.find(hasCopies);
const hasCopies = (track) => track.by_position?.some(Boolean);
const heldBy = (ap) => state.held[ap.index] ?? 0;
const shareHeldBy = (ap) => (state.counted ? heldBy(ap) / shownTrack()?.by_position?.length || null : "not counted");
const ifUp = (value) => (ap) => (ap.health === "up" ? value(ap) : null);
const layers = {
  "Health": [healthScale, (ap) => faultWords[faultOf(ap)] ?? (ap.health === "up" && ap.missing_bytes > 0 ? "filling" : ap.health)],
  "Late share": [shareScale([0.01, 0.05, 0.1, 0.25], "not up"), ifUp((ap) => ap.load.late_share)],
  "Radio": [loadScale, ifUp((ap) => ap.load.radio)],
  "Backhaul": [loadScale, ifUp((ap) => ap.load.backhaul)],
  [heldLayer]: [heldScale, (ap) => (ap.health === "down" ? "down" : shareHeldBy(ap))],
  [incidentLayer]: [incidentScale, (place) => place.kind],
};

const neighbourWords = {
  "unreachable": "no neighbour can dial it, or be reached from it",
  "thin-uplink": "uplink too thin for neighbours",
  "calls-back": "can't be dialled, so calls neighbours back",
};

function describe(ap) {
  const lines = [ap.name, `${ap.revoked ? "revoked" : ap.health}, in ${ap.district || "no district"}`];
  if (ap.health === "up") {
    lines.push(`${counted(ap.load.tablets, "tablet")}, ${percent(ap.load.late_share)} late`,
      `radio ${percent(ap.load.radio)}, backhaul ${percent(ap.load.backhaul)} (${percent(ap.load.fill)} for filling)`,
      `placement ${ap.placement ?? "none"}, ${bytes(ap.missing_bytes)} to fill`);
  }
  if (ap.backhaul_fault) lines.push(ap.backhaul_fault);
  if (ap.uplink_mbps) lines.push(`uplink ${ap.uplink_mbps.toFixed(1)} Mbps`);
  if (ap.neighbour_fault) lines.push(neighbourWords[ap.neighbour_fault] ?? ap.neighbour_fault);
  if (ap.radio_fault === "quiet") lines.push("radio quiet: vehicles pass, and none can join");
  else if (ap.radio_mbps) lines.push(`${ap.radio_fault ? "radio slow: " : ""}a tablet gets up to ${ap.radio_mbps.toFixed(1)} Mbps`);
  if (ap.version) lines.push(`version ${ap.version}`);
  if (state.counted) {
    const track = state.tracks.length > 1 ? ` (${shownTrack().playlist})` : "";
    lines.push(`${counted(heldBy(ap), "chunk")} of ${state.title}${track}`);
  }
  return lines.join("\n");
}

function showMap() {
  state.held = shownTrack()?.by_ap ?? [];
  const { aps } = state, places = state.layer === incidentLayer ? [...aps, ...past.placed] : aps, [scale, value] = layers[state.layer];
  map.show(places, scale, (i) => value(places[i]), (i) => (i < aps.length ? describe(aps[i]) : describeIncident(places[i])));
  for (const button of byId("layers").children) button.ariaPressed = button.textContent === state.layer;
  for (const button of byId("copies").querySelectorAll("button")) button.ariaPressed = button.textContent === shownTrack().playlist;
}

// followStatus reads the slower feeds again as soon as the status shows that they have changed.
function followStatus(status) {
  const before = state.status;
  state.status = status;
  showStatus(status);
  if (!before) return;
  const changed = (part) => part(status) !== part(before);
  if (changed((s) => `${s.titles} ${s.unplaced_titles} ${s.catalogue}`)) feeds.titles.refresh();
  if (changed((s) => JSON.stringify(s.passengers.radios))) feeds.aps.refresh();
  if (changed((s) => s.fleet.total)) feeds.roads.refresh();
  if (changed((s) => s.active?.number) || changed((s) => s.fleet.up) || changed((s) => s.fleet.down) || changed((s) => s.fleet.away)) {
    feeds.aps.refresh();
    feeds.copies.refresh();
  }
}

function followSites(sites) {
  state.sites = sites ?? [];
  state.aps = state.sites.filter((ap) => ap.lon || ap.lat);
  showMap();
  showSites();
}

// showHeadline dims the page, and says why, while any feed is failing.
function showHeadline() {
  const failure = Object.values(feeds).find((feed) => feed.failure)?.failure;
  document.body.classList.toggle("stale", Boolean(failure));
  if (feeds.status.failure && state.status) showOrigins(state.status.origins, () => ["unknown", "faint"]);
  if (feeds.copies.failure && !state.counted) refill("copies", [line(`The copies of ${state.title} can't be counted just now.`, "warn")]);
  if (failure) showState(state.status ? `Out of date: ${failure}` : capitalised(failure), "bad");
  else if (state.status) showState(capitalised(state.status.state.text), state.status.state.level);
}

// The status is small, and is what shows that the origin has stopped. Its patience allows for one
// silent node, which the gateway passes over after 2 s. The others are megabytes in a large city.
const feeds = {
  status: new Feed({ everyMs: 1000, patienceMs: 3000, read: () => get("status"), use: followStatus }),
  aps: new Feed({ everyMs: 5000, read: () => get("aps"), use: followSites }),
  passengers: new Feed({ everyMs: 3000, read: () => get(`passengers?search=${encodeURIComponent(byId("group").value)}`), use: showGroups }),
  devices: new Feed({ everyMs: 30000, read: readDevices, use: showDevices }),
  copies: new Feed({ everyMs: 5000, read: readCopies, use: showCopies }),
  roads: new Feed({ everyMs: 300000, read: () => get("roads"), use: (roads) => map.setRoads(roads.segments ?? []) }),
  titles: new Feed({
    everyMs: 30000, read: () => get("titles"),
    use(titles) { state.titles = (titles ?? []).filter((title) => title.state === "live"); showMatches(); },
  }),
};

byId("layers").append(...Object.keys(layers).map((name) =>
  element("button", { onclick() { state.layer = name; showMap(); } }, name)));
byId("group").addEventListener("input", () => feeds.passengers.refresh());
byId("device").addEventListener("input", () => feeds.devices.refresh());
byId("site").addEventListener("input", followSiteSearch);
byId("title").addEventListener("input", showMatches);
startHistory();
showMap();
for (const feed of Object.values(feeds)) feed.start(showHeadline);
