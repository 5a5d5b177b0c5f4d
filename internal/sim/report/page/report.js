// Fills the report's page from the constant `report`.
"use strict";

const { result, physics, sites, market } = report;
const rowsShown = 8;
const remark = (text) => element("p", { className: "faint" }, text);
const lateChunks = (shares) => Math.round(shares.late_share * shares.scored_chunks);
const money = (amount) => amount.toLocaleString("en", { maximumSignificantDigits: 3 });
const bill = (cellular) => `${money(cellular.gb)} GB${market.gb_price ? `, for ${money(cellular.money)}` : ""}`;
const points = (gain) => (100 * gain).toFixed(2);
const position = (site) => `${site.lat.toFixed(4)}, ${site.lon.toFixed(4)}`;
const longTable = (headings, rows) => element("div", { className: "long", tabIndex: 0 }, table(headings, rows));
const highest = (items, value) => items.toSorted((a, b) => value(b) - value(a)).slice(0, rowsShown);

byId("summary").textContent = `${counted(sites.length, "access point")}, ${counted(report.vehicles, "vehicle")} and ${counted(report.titles, "title")}. ` +
  `${count(result.scored_chunks)} chunks scored over ${duration(physics.score_to_s - physics.score_from_s)} of simulated time.`;

const eventNames = {
  ap_down: (n) => `a power cut at ${counted(n, "access point")}`,
  ap_up: (n) => `the return of ${counted(n, "access point")}`,
  ap_wiped: (n) => `an emptied disk at ${counted(n, "access point")}`,
  backhaul: (n) => `a change of backhaul at ${counted(n, "access point")}`,
  corrupt: (n) => `damaged chunks at ${counted(n, "access point")}`,
  origin_down: (n) => `the loss of ${counted(n, "origin node")}`,
  origin_up: (n) => `the return of ${counted(n, "origin node")}`,
  republish: (n) => `a new version of ${counted(n, "title")}`,
  release: () => "a release of new titles",
};
const events = (report.events ?? []).map(({ kind, targets, first_s }) => `${eventNames[kind]?.(targets) ?? kind} (from ${duration(first_s)})`);
byId("events").textContent = events.length ? `The run includes ${new Intl.ListFormat("en-GB").format(events)}.` : "No failure or release was simulated.";

byId("flattery").textContent = (report.assumptions.hopeful ?? []).join(" ");
byId("assumptions").textContent = `Assumed: ${report.assumptions.made.join(" ")} Put what you have measured in city.json.`;

byId("figures").append(
  figure(percent(result.late_share), "expected late share: not on time over Wi-Fi"),
  figure(percent(result.placement_miss_share), "not on time from a placed copy"),
  figure(percent(result.stall_share), "of viewing time stalled"),
  figure(`${result.start_wait_p99_s.toFixed(1)} s`, "to start a view, 99th percentile"),
  figure(percent(result.cellular_load), "of bytes over cellular"),
  figure(bill(report.cellular), `of cellular in a month of ${market.hours} such hours`));

const hasLadder = physics.ladder?.length > 1;
const ofLadder = (...items) => (hasLadder ? items : []);
byId("figures").append(...ofLadder(
  figure(percent(result.reduced_share), "of viewing time in a smaller picture, which counts as late"),
  figure(result.viewing_loss.toFixed(2), "viewing loss: 0 is perfect, and 1 the smallest picture throughout")));

const purchases = report.purchases ?? [];
const ofCellular = (...items) => (market.gb_price ? items : []);
function perPoint({ price, net_price: net }, gain, items = 1) {
  if (!price || gain <= 0) return "–";
  return net > 0 ? money(net / items / (100 * gain)) : "pays for itself";
}

byId("purchases").hidden = !purchases.length;
byId("purchases").append(
  element("p", {}, report.advice ?? ""),
  table(["", "points gained", "price a month", ...ofCellular("less cellular saved"), "price of a point", "late", ...ofLadder("viewing loss"), "cellular a month"], purchases.map((p) => [
    p.name, points(p.gain), p.price ? money(p.price) : "–", ...ofCellular(p.price ? money(p.net_price) : "–"),
    p.by_chance ? "chance" : perPoint(p, p.gain), percent(p.late_share),
    ...ofLadder(p.viewing_loss.toFixed(2)), bill(p.cellular)])),
  remark("Each row is planned and simulated by itself, so gains don't add up. A point is 1% of all chunks brought on time. " +
    `A gain of under ${points(report.chance)} is mostly chance, and ranks last. ` +
    (purchases.every((p) => p.price) ? "" : "Rows without a price follow those with one: roadside report --help has the flags. ") +
    (report.has_paths ? "" : "No new site is proposed, since the scenario has no paths.csv. roadside import writes one, unless it has only Wi-Fi logs.")));
byId("items").append(...purchases.filter((p) => p.items && !p.by_chance).map((p) => element("div", { className: "card" },
  element("h2", {}, `${p.name}, the best first`),
  longTable(["site", "latitude, longitude", "points gained", "price of a point"], p.items.map((item) =>
    [item.name, position(item), (100 * item.gain).toFixed(3), perPoint(p, item.gain, p.items.length)])))));

function bestUpgrade() {
  const [key, name, shown] = hasLadder ? ["viewing_loss", "viewing loss", (loss) => loss.toFixed(2)] : ["late_share", "the late share", percent];
  const [best] = highest(report.upgrades.filter((run) => result.late_share - run.late_share >= report.chance), (run) => -run[key]);
  const helps = best && parseFloat(shown(best[key])) < parseFloat(shown(result[key]));
  return helps ? `The best of these is ${best.name}, which takes ${name} from ${shown(result[key])} to ${shown(best[key])}.` : `None of these lowers ${name} by more than chance.`;
}

byId("upgrades").append(
  ...(report.upgrades ? [element("p", {}, bestUpgrade())] : []),
  table(["", "late", "placement miss", "stalled", ...ofLadder("viewing loss"), "origin load"],
    [{ ...result, name: "as it is" }, ...report.upgrades ?? []].map((run) => [
      run.name, percent(run.late_share), percent(run.placement_miss_share), percent(run.stall_share),
      ...ofLadder(run.viewing_loss.toFixed(2)), percent(run.origin_load)])),
  remark(report.upgrades
    ? "Each row is planned and simulated anew. New access points stand beside those with the most late chunks, and add no coverage."
    : "Upgrades were not simulated."),
  remark("Origin load is the bytes pulled over backhaul for viewers or sent over cellular, as a share of the bytes that they were due to play. " +
    "It can pass 100%, since not all that is fetched is played."));

const causeNames = {
  view_start: "the view had just begun", no_airtime: "a copy was in reach, but its radio was busy", no_coverage: "no access point was in range",
  wrong_route_guess: "the vehicle took an unexpected way", no_copy_and_no_backhaul: "no copy in reach, and no idle backhaul",
  never_played: "the view ended while the player was behind",
};
byId("causes").append(table(["cause", "share of all chunks"], highest(Object.entries(result.late_by_cause), ([, share]) => share)
  .map(([cause, share]) => [causeNames[cause] ?? cause.replaceAll("_", " "), percent(share)])));

const map = new CityMap(byId("map"), { inScrollingPage: true });
map.setRoads(report.roads ?? []);
// The map and the table both go by the number of late chunks. Red is for a third of the worst site's, or more.
const weakest = highest(sites.filter(lateChunks), lateChunks);
const worst = weakest.length ? lateChunks(weakest[0]) : 1;
const limits = [...new Set([1, worst / 30, worst / 10, worst / 3].map(Math.ceil))];
const colours = ["#2c7fb8", "#8fc3a6", "#f2c14e", "#ec8436"].slice(0, limits.length).concat("#b3202c");
const lateScale = limitScale(limits, ["none late", ...limits.map((limit) => `${count(limit)} or more`)], "no viewers", colours);
map.show(sites, lateScale, (i) => (sites[i].scored_chunks ? lateChunks(sites[i]) : null), (i) =>
  `${sites[i].name}, in ${sites[i].district}\n${count(lateChunks(sites[i]))} of ${count(sites[i].scored_chunks)} chunks late`);

byId("weakest").append(table(["access point", "latitude, longitude", "late chunks", "late"], weakest.map((site) => [
  element("button", { onclick: () => map.focus(sites.indexOf(site)) }, site.name),
  position(site), count(lateChunks(site)), percent(site.late_share)])),
...(weakest.length ? [] : [remark("No chunk was late.")]));

const groupTable = (heading, groups) => table([heading, "chunks", "late", "stalled"], groups.map((group) =>
  [group.name, count(group.scored_chunks), percent(group.late_share), percent(group.stall_share)]));
const renamed = (groups, name) => groups.map((group) => ({ ...group, name: name(group.name) }));
byId("districts").append(groupTable("district", highest(result.by_district, (district) => district.late_share)));
byId("lines").hidden = !result.by_line;
byId("lines").append(longTable(["line", "late chunks", "late", "stalled", ...ofLadder("viewing loss")],
  (result.by_line ?? []).toSorted((a, b) => lateChunks(b) - lateChunks(a)).map((line) =>
    [line.name, count(lateChunks(line)), percent(line.late_share), percent(line.stall_share), ...ofLadder(line.viewing_loss.toFixed(2))])));
if (result.uncovered.scored_chunks) {
  byId("uncovered").textContent = `Uncovered: ${count(result.uncovered.scored_chunks)} chunks, or ${percent(result.uncovered.scored_chunks / result.scored_chunks)} of all, ` +
    "were due in vehicles that meet no access point. They are in these figures, but in no stretch or district.";
}
byId("groups").append(groupTable("views", [
  ...renamed(result.by_resumed, (name) => (name === "resumed" ? "resumed" : "from the start")),
  ...renamed(result.by_route_known, (name) => (name === "1" ? "route known" : "route unknown")),
  ...renamed(result.by_popularity, (name) => `titles ranked ${name.replace("_", " ")}`)]));

byId("copies").append(copiesChart(report.copies.map(({ title, rank, by_position }) =>
  ({ name: `${title} (rank ${count(rank)})`, copies: by_position })), 550, 250),
...ofLadder(remark("These are the copies of each title's full rendition.")));
