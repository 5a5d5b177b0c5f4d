// Questions to the history. They are asked on demand, and a failure shows only in their own cards.
"use strict";

const incidentLayer = "Incidents found";
const aroundMs = 10 * 60 * 1000, dayMs = 24 * 3600 * 1000, mostIncidents = 200, mostRanked = 20;
// placed has the incidents found that have a position. asked counts each card's questions, so that only the last is shown.
const past = { placed: [], asked: {} };
const kindWords = { "stall": "stall", "slow-start": "slow start", "refusal": "refusal" };
const causeWords = {
  "down": "site down", "away": "site away, as announced", "quiet": "radio quiet", "slow": "radio slow", "late": "site often late",
  "backhaul-full": "backhaul full", "radio-full": "radio full", "no-signal": "no site in range, and no cellular signal",
  "capped": "no site in range, and cellular capped", "out-of-range": "no site in range", "shut-out": "credential refused",
};
const incidentScale = {
  classes: [{ label: "access point", colour: "#b9c0ca" }, { label: "refusal", colour: "#8a4fbf" }, { label: "slow start", colour: "#ec8436" }, { label: "stall", colour: "#b3202c" }],
  classOf(kind) { return Math.max(this.classes.findIndex((c) => c.label === kindWords[kind]), 0); },
};
const mbps = (rate) => `${rate.toFixed(1)} Mbps`;
// Each has a heading, a site's figure, and perhaps what must be above 0 for there to be one.
const ranks = {
  served: ["most served", (s) => bytes(s.served_bytes)],
  hits: ["fewest hits", (s) => percent(s.hit_share), (s) => s.served_bytes],
  radio: ["slowest radio", (s) => mbps(s.radio_mbps), (s) => s.radio_mbps],
  backhaul: ["slowest backhaul", (s) => mbps(s.backhaul_mbps), (s) => s.backhaul_mbps],
  uplink: ["slowest uplink", (s) => mbps(s.uplink_mbps), (s) => s.uplink_mbps],
  loss: ["most picture lost", (s) => duration(s.lost_seconds)],
  down: ["longest down", (s) => duration(s.down_seconds)],
  upgrade: ["most helped by a faster backhaul", (s) => `worth ${s.backhaul_worth.toFixed(3)}, ${mbps(s.backhaul_mbps)}, full for ${duration(s.backhaul_full_seconds)}`, (s) => s.up_seconds || s.backhaul_worth],
};

const zoned = (time) => new Date(time).toLocaleString([], { dateStyle: "short", timeStyle: "long" });

function placeOf({ site, next, cause }) {
  if (next) return `between ${site} and ${next}`;
  return site ? (["no-signal", "capped", "out-of-range"].includes(cause) ? `after ${site}` : site) : "no known place";
}

const causeOf = ({ cause }) => causeWords[cause] ?? cause;

function describeIncident(i) {
  const who = [i.vehicle, i.line && `line ${i.line}`].filter(Boolean).join(", ") || "an unnamed vehicle";
  return [`${who}: ${kindWords[i.kind]}${i.seconds ? `, ${duration(i.seconds)}` : ""}`, zoned(i.from), placeOf(i), causeOf(i) + (i.cellular ? ` (cellular: ${i.cellular})` : "")].join("\n");
}

// lacks keeps an answer that is not whole from passing for one.
function lacks({ missing, left_out: leftOut }) {
  const longest = missing.toSorted((a, b) => Date.parse(b.to) - Date.parse(b.from) - (Date.parse(a.to) - Date.parse(a.from))).slice(0, 3);
  return [...longest.map(({ from, to, site, vehicle }) => line(`The history is incomplete from ${zoned(from)} to ${zoned(to)}${site || vehicle ? `, for ${site || vehicle}` : ""}.`, "warn")),
    ...(missing.length > longest.length ? [line(`It is for ${counted(missing.length - longest.length, "shorter period")} too.`, "warn")] : []),
    ...(leftOut ? [line(`Around then, the fleet told of ${counted(leftOut, "incident")} more than could be kept.`, "warn")] : [])];
}

// askHistory fills a card with what show makes of the answer to a search, which may be a promise. It gives that, or nothing if it failed or came too late.
async function askHistory(id, path, search, show) {
  const number = past.asked[id] = (past.asked[id] ?? 0) + 1;
  byId(id).replaceChildren(line("Searching", "faint"));
  try {
    const answer = await get(`history/${path}?${new URLSearchParams(Object.entries(await search).filter(([, value]) => value))}`);
    if (number !== past.asked[id]) return undefined;
    byId(id).replaceChildren(line(`${zoned(answer.from)} to ${zoned(answer.to)}`, "faint"), ...show(answer), ...lacks(answer));
    return answer;
  } catch (error) {
    if (number === past.asked[id]) byId(id).replaceChildren(line(capitalised(error.message), "bad"));
    return undefined;
  }
}

function focusIncident(incident) {
  state.layer = incidentLayer;
  showMap();
  map.focus(past.placed.includes(incident) ? state.aps.length + past.placed.indexOf(incident) : -1);
}

function incidentTable({ rows, more: hasMore }) {
  past.placed = rows.filter((i) => i.lon || i.lat);
  focusIncident(rows.reduce((worst, i) => (i.seconds > worst.seconds ? i : worst), rows[0]));
  if (!rows.length) return [line("None is on record. Names must match exactly.", "faint")];
  const row = (i) => [element("button", { onclick: () => focusIncident(i) }, when(i.from)), i.vehicle || i.line,
    `${kindWords[i.kind]} ${i.seconds ? duration(i.seconds) : ""}`, `${causeOf(i)}: ${placeOf(i)}`];
  return [table(["time", "vehicle", "what", "cause and place"], rows.toReversed().map(row)), ...(hasMore ? [line("There are earlier ones too: give a time.", "faint")] : [])];
}

// nameFor gives a name as the history has it, if a line or a vehicle of that name has lately reported.
async function nameFor(typed, kind) {
  const groups = typed && await get(`passengers?search=${encodeURIComponent(typed)}`).catch(() => null);
  return namedAmong(groups?.[kind] ?? [], typed)?.name ?? typed;
}

function findIncidents() {
  const at = Date.parse(byId("past-time").value), iso = (ms) => new Date(ms).toISOString(); // in the browser's zone
  const period = Number.isNaN(at) ? {} : { from: iso(at - aroundMs), to: iso(at + aroundMs) };
  const names = Promise.all([nameFor(byId("past-line").value.trim(), "lines"), nameFor(byId("past-vehicle").value.trim(), "vehicles")]);
  return askHistory("incidents", "incidents", names.then(([line, vehicle]) => ({ line, vehicle, limit: mostIncidents, ...period })), incidentTable);
}

// findByName takes a name for a line's, and failing that for a vehicle's.
async function findByName(name) {
  const find = (asLine, asVehicle) => {
    [byId("past-line").value, byId("past-vehicle").value, byId("past-time").value] = [asLine, asVehicle, ""];
    return findIncidents();
  };
  if ((await find(name, ""))?.rows.length === 0) await find("", name);
}

function rankSites() {
  const rank = byId("rank").value, days = byId("rank-days").value, [heading, figureOf, basisOf = () => 1] = ranks[rank];
  const row = (s) => [siteButton(s.name), basisOf(s) ? figureOf(s) : "not measured"];
  const from = days && new Date(Date.now() - days * dayMs).toISOString();
  return askHistory("ranked", "sites", { rank, from, limit: mostRanked }, ({ rows }) =>
    [rows.length ? table(["access point", heading], rows.map(row)) : line("None is on record.", "faint")]);
}

function startHistory() {
  byId("rank").append(...Object.entries(ranks).map(([value, [heading]]) => element("option", { value }, heading)));
  for (const [id, ask] of [["past", findIncidents], ["ranking", rankSites]]) {
    byId(id).addEventListener("submit", (event) => { event.preventDefault(); ask(); });
  }
}
