// Polls the operator's API, and drives the map and the search for a title.
"use strict";

const everyMs = { status: 2000, aps: 5000, titles: 30000, roads: 300000 };
const map = new CityMap(byId("map"));
const state = { aps: [], titles: [], layer: "Health", title: null, held: [], chunks: 0 };

const healthScale = {
  classes: [
    { label: "retired", colour: "#b9c0ca" }, { label: "up", colour: "#2c7fb8" }, { label: "filling", colour: "#f2c14e" },
    { label: "reconnecting", colour: "#ec8436" }, { label: "new", colour: "#8a4fbf" }, { label: "down", colour: "#b3202c" }],
  classOf(label) { return this.classes.findIndex((c) => c.label === label); },
};
const loadScale = shareScale([0.25, 0.5, 0.75, 0.9], "not up");
const ifUp = (value) => (ap) => (ap.health === "up" ? value(ap) : null);
const layers = {
  "Health": [healthScale, (ap) => (ap.health === "up" && ap.missing_bytes > 0 ? "filling" : ap.health)],
  "Late share": [shareScale([0.01, 0.05, 0.1, 0.25], "not up"), ifUp((ap) => ap.load.late_share)],
  "Radio": [loadScale, ifUp((ap) => ap.load.radio)],
  "Backhaul": [loadScale, ifUp((ap) => ap.load.backhaul)],
  "Share of title held": [shareScale([0.02, 0.1, 0.25, 0.5], "none"), (ap) => state.held[ap.index] / state.chunks || null],
};

async function get(path) {
  const answer = await fetch(`../v1/${path}`, { signal: AbortSignal.timeout(30000) });
  if (answer.ok) return answer.json();
  throw new Error((await answer.json().catch(() => ({}))).error ?? `status ${answer.status}`);
}

// poll calls use with each answer. While any call is failing, the page is dimmed and says why.
const failures = new Map();
async function poll(path, use) {
  try {
    if (!document.hidden) {
      const answer = await get(path);
      failures.delete(path);
      use(answer);
    }
  } catch (error) {
    failures.set(path, error.message);
  }
  document.body.classList.toggle("stale", failures.size > 0);
  if (failures.size > 0) showState(`Out of date: ${[...failures.values()][0]}`, "bad");
  setTimeout(poll, failures.has(path) || document.hidden ? everyMs.status : everyMs[path], path, use);
}

function describe(ap) {
  const lines = [ap.name, `${ap.health}, in ${ap.district || "no district"}`];
  if (ap.health === "up") {
    lines.push(`${ap.load.tablets} tablets, ${percent(ap.load.late_share)} late`,
      `radio ${percent(ap.load.radio)}, backhaul ${percent(ap.load.backhaul)}`,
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
    element("button", { onclick: () => showCopies(name) }, name)));
  if (!matches.length) byId("matches").append(line("No title matches.", "faint"));
}

async function showCopies(title) {
  state.title = title;
  let tracks = [], parts;
  try {
    const copies = await get(`copies?title=${encodeURIComponent(title)}`);
    tracks = copies.tracks ?? [];
    parts = tracks.length
      ? [line(`In placement ${copies.placement}:`, "faint"),
        copiesChart(tracks.map((t) => ({ name: tracks.length > 1 ? `${title}, track ${t.track}` : title, copies: t.by_position ?? [] })), 410, 150)]
      : [line(`${title} is not placed yet, and plays from the origin.`)];
  } catch (error) {
    parts = [line(`${title}: ${error.message}`, "bad")];
  }
  if (state.title !== title) return; // another was chosen meanwhile
  byId("copies").replaceChildren(...parts);
  state.chunks = tracks.reduce((sum, track) => sum + (track.by_position?.length ?? 0), 0);
  state.held = [];
  for (const track of tracks) track.by_ap?.forEach((chunks, ap) => { state.held[ap] = (state.held[ap] ?? 0) + chunks; });
  state.layer = "Share of title held";
  showMap();
}

byId("layers").append(...Object.keys(layers).map((name) =>
  element("button", { onclick() { state.layer = name; showMap(); } }, name)));
byId("title").addEventListener("input", showMatches);
showMap();
poll("status", showStatus);
poll("aps", (aps) => { state.aps = (aps ?? []).filter((ap) => ap.lon || ap.lat); showMap(); });
poll("roads", (roads) => map.setRoads(roads.segments ?? []));
poll("titles", (titles) => { state.titles = (titles ?? []).filter((title) => title.state === "live"); showMatches(); });
