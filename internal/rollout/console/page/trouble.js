// The lists that lead from a line that stalls to the access points that cause it.
"use strict";

const mostRows = 6;
const faultWords = { quiet: "radio quiet", slow: "radio slow", down: "down", away: "away", late: "often late" };
// fold leaves out of a name or a search what nobody types exactly: case, accents and spare spaces.
const fold = (text) => text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "").toLowerCase().replace(/\s+/g, " ").trim();
const namedAmong = (all, typed) => all.find(({ name }) => name === typed) ?? all.find(({ name }) => fold(name) === fold(typed));
const faultOf = (ap) => ap.radio_fault ?? (ap.health === "down" ? "down" : null);

// refill leaves a list alone while it says the same, so that a button isn't replaced under a finger. Otherwise the
// focus goes to the button with the same words, or else to the one in its place.
function refill(id, parts) {
  const made = element("div", {}, ...parts);
  if (made.innerHTML === byId(id).innerHTML) return;
  const focused = document.activeElement, place = [...byId(id).querySelectorAll("button")].indexOf(focused);
  const buttons = [...made.querySelectorAll("button")];
  byId(id).replaceChildren(...made.childNodes);
  if (place < 0) return;
  const heir = buttons.find((button) => button.textContent === focused.textContent) ?? buttons[place] ?? buttons.at(-1);
  heir?.focus({ preventScroll: true });
}

const siteButton = (name) => element("button", { onclick: () => chooseSite(name) }, name);
const more = (all) => (all.length > mostRows ? [line(`and ${count(all.length - mostRows)} more`, "faint")] : []);

function groupRow(group) {
  const choose = () => { byId("group").value = group.name; feeds.passengers.refresh(); };
  const trouble = [
    ...(group.unheard_seconds ? [`not heard for ${duration(10 * Math.floor(group.unheard_seconds / 10))}`] : []),
    ...(group.suspects.length ? [counted(group.suspects.length, "suspect")] : []),
    ...(group.failures ? [`${count(group.failures)} refused`] : []), ...(group.capped ? ["capped"] : [])];
  return [element("button", { onclick: choose }, group.name),
    element("span", { className: group.stall_share > 0.02 ? "bad" : "" }, percent(group.stall_share)),
    group.starts ? `${group.start_wait_seconds.toFixed(1)} s` : "", element("span", { className: "warn" }, trouble.join(", "))];
}

function groupTable(kind, groups) {
  return groups.length ? [table([kind, "stalled", "to start", "trouble"], groups.slice(0, mostRows).map(groupRow))] : [];
}

function groupDetail(group) {
  const rungs = group.rung_shares.map((share) => `${Math.round(100 * share)}%`).join(", ");
  return [
    line(`${group.name}: ${duration(group.played_seconds)} played, by rung ${rungs}. ${bytes(group.cellular_bytes)} of cellular. ` +
      `${count(group.misses)} of ${counted(group.misses + group.joins, "access point")} not joined.`),
    ...(group.unheard_seconds ? [line("A film was playing at its last report. That has ended, or the vehicle has no link, and may be stalled.", "warn")] : []),
    group.suspects.length
      ? table(["on its way", "fault"], group.suspects.map(({ name, fault, over }) => [siteButton(name), faultWords[fault] + (over ? " then, but not now" : "")]))
      : line("No access point on its way had a fault when it passed.", "faint")];
}

function showGroups({ lines, vehicles }) {
  const wanted = fold(byId("group").value);
  const chosen = namedAmong([...lines, ...vehicles], byId("group").value);
  const none = wanted ? "No line or vehicle matches in that time." : "No tablet that has a line or a vehicle's name has reported.";
  const others = (groups) => groups.filter((group) => group !== chosen);
  refill("groups", [...(chosen ? [...groupTable(lines.includes(chosen) ? "line" : "vehicle", [chosen]), ...groupDetail(chosen)] : []),
    ...groupTable("line", others(lines)), ...groupTable("vehicle", others(vehicles).slice(0, wanted ? mostRows : 3)),
    ...(lines.length + vehicles.length ? [] : [line(none, "faint")]),
    ...(wanted ? [element("button", { onclick: () => findByName(byId("group").value.trim()) }, "Find its earlier incidents")] : [])]);
}

function siteTable(heading, column, aps, value) {
  if (!aps.length) return [];
  return [table([heading, column], aps.slice(0, mostRows).map((ap) => [siteButton(ap.name), value(ap)])), ...more(aps)];
}

const namedSite = () => namedAmong(state.sites, byId("site").value);

function showSites() {
  const wanted = fold(byId("site").value), { sites } = state;
  const condition = (ap) => (ap.revoked ? "revoked" : faultWords[faultOf(ap)] ?? ap.health);
  if (wanted) {
    const matches = sites.filter((ap) => [ap.name, ap.district, condition(ap)].some((text) => fold(text).includes(wanted)));
    matches.sort((a, b) => a.name.length - b.name.length);
    const exact = namedSite();
    return refill("sites", [...(exact ? [line(describe(exact), "lines")] : []),
      ...siteTable("match", "state", matches.filter((ap) => ap !== exact), condition),
      ...(matches.length ? [] : [line("No access point matches.", "faint")])]);
  }
  const lateRequests = (ap) => ap.load.late_share * ap.load.requests;
  const late = sites.filter((ap) => lateRequests(ap) > 0).sort((a, b) => lateRequests(b) - lateRequests(a)).slice(0, mostRows);
  const parts = [
    ...siteTable("up, with a faulty radio", "", sites.filter((ap) => ap.radio_fault), condition),
    ...siteTable("with a backhaul that drops large packets", "district", sites.filter((ap) => ap.backhaul_fault), (ap) => ap.district),
    ...siteTable("down", "district", sites.filter((ap) => ap.health === "down" && !ap.revoked), (ap) => ap.district),
    ...siteTable("revoked", "district", sites.filter((ap) => ap.revoked && ap.health !== "retired"), (ap) => ap.district),
    ...siteTable("most requests not met in time", "of its own", late, (ap) => percent(ap.load.late_share)),
    ...siteTable("of less help to neighbours", "why", sites.filter((ap) => ap.health === "up" && ap.neighbour_fault), (ap) => ap.neighbour_fault)];
  refill("sites", parts.length ? parts : [line("None is down, late, quiet or slow.", "faint")]);
}

function chooseSite(name) {
  byId("site").value = name;
  followSiteSearch();
}

function followSiteSearch() {
  showSites();
  map.focus(state.aps.indexOf(namedSite()));
}
