// Fills the report's page from the constant `report`.
"use strict";

const { result, physics, sites } = report;
const rowsShown = 8;
const remark = (text) => element("p", { className: "faint" }, text);
const lateChunks = (shares) => Math.round(shares.late_share * shares.scored_chunks);
const highest = (items, value) => items.toSorted((a, b) => value(b) - value(a)).slice(0, rowsShown);

byId("summary").textContent = `${count(sites.length)} access points, ${count(report.vehicles)} vehicles and ${count(report.titles)} titles. ` +
  `${count(result.scored_chunks)} chunks scored over ${duration(physics.score_to_s - physics.score_from_s)} of simulated time.`;

byId("figures").append(
  figure(percent(result.late_share), "expected late share: not on time over Wi-Fi"),
  figure(percent(result.placement_miss_share), "not on time from a placed copy"),
  figure(percent(result.stall_share), "of viewing time stalled"),
  figure(`${result.start_wait_p99_s.toFixed(1)} s`, "to start a view, 99th percentile"),
  figure(percent(result.cellular_load), "of bytes over cellular"));

const hasLadder = physics.ladder?.length > 1;
const ofLadder = (...items) => (hasLadder ? items : []);
byId("figures").append(...ofLadder(
  figure(percent(result.reduced_share), "of viewing time in a smaller picture, which counts as late"),
  figure(result.viewing_loss.toFixed(2), "viewing loss: 0 is perfect, and 1 the smallest picture throughout")));

byId("upgrades").append(
  table(["", "late", "placement miss", "stalled", ...ofLadder("viewing loss"), "origin load"],
    [{ ...result, name: "as it is" }, ...report.upgrades ?? []].map((run) => [
      run.name, percent(run.late_share), percent(run.placement_miss_share), percent(run.stall_share),
      ...ofLadder(run.viewing_loss.toFixed(2)), percent(run.origin_load)])),
  remark(report.upgrades
    ? "Each row is planned and simulated anew. New access points stand beside those with the most late chunks, and add no coverage."
    : "Upgrades were not simulated."));

const causeNames = {
  view_start: "the view had just begun", no_airtime: "a copy was in reach, but its radio was busy", no_coverage: "no access point was in range",
  wrong_route_guess: "the vehicle took an unexpected way", no_copy_and_no_backhaul: "no copy in reach, and no idle backhaul",
  never_played: "the view ended while the player was behind",
};
byId("causes").append(table(["cause", "share of all chunks"], highest(Object.entries(result.late_by_cause), ([, share]) => share)
  .map(([cause, share]) => [causeNames[cause] ?? cause.replaceAll("_", " "), percent(share)])));

const map = new CityMap(byId("map"), { inScrollingPage: true });
map.setRoads(report.roads ?? []);
// The map and the table both go by the number of late chunks, and the table's rows are the map's worst class.
const weakest = highest(sites.filter(lateChunks), lateChunks);
const worst = weakest.length ? lateChunks(weakest.at(-1)) : 1;
const limits = [...new Set([1, worst / 10, worst / 3, worst].map(Math.ceil))];
const colours = ["#2c7fb8", "#8fc3a6", "#f2c14e", "#ec8436"].slice(0, limits.length).concat("#b3202c");
const lateScale = limitScale(limits, ["none late", ...limits.map((limit) => `${count(limit)} or more`)], "no viewers", colours);
map.show(sites, lateScale, (i) => (sites[i].scored_chunks ? lateChunks(sites[i]) : null), (i) =>
  `${sites[i].name}, in ${sites[i].district}\n${count(lateChunks(sites[i]))} of ${count(sites[i].scored_chunks)} chunks late`);

byId("weakest").append(table(["access point", "latitude, longitude", "late chunks", "late"], weakest.map((site) => [
  element("button", { onclick: () => map.focus(sites.indexOf(site)) }, site.name),
  `${site.lat.toFixed(4)}, ${site.lon.toFixed(4)}`, count(lateChunks(site)), percent(site.late_share)])),
...(weakest.length ? [] : [remark("No chunk was late.")]));

const groupTable = (heading, groups) => table([heading, "chunks", "late", "stalled"], groups.map((group) =>
  [group.name, count(group.scored_chunks), percent(group.late_share), percent(group.stall_share)]));
const renamed = (groups, name) => groups.map((group) => ({ ...group, name: name(group.name) }));
byId("districts").append(groupTable("district", highest(result.by_district, (district) => district.late_share)));
byId("groups").append(groupTable("views", [
  ...renamed(result.by_resumed, (name) => (name === "resumed" ? "resumed" : "from the start")),
  ...renamed(result.by_route_known, (name) => (name === "1" ? "route known" : "route unknown")),
  ...renamed(result.by_popularity, (name) => `titles ranked ${name.replace("_", " ")}`)]));

byId("copies").append(copiesChart(report.copies.map(({ title, rank, by_position }) =>
  ({ name: `${title} (rank ${count(rank)})`, copies: by_position })), 550, 250),
...ofLadder(remark("These are the copies of each title's full rendition.")));

byId("assumptions").textContent = `Simulated with chunks of ${bytes(physics.chunk_bytes)} for ${physics.chunk_s} s; ` +
  `usually ${bytes(physics.storage_gb * 1e9)} of disk and ${physics.backhaul_mbps} Mbps of backhaul; radios of ${physics.radio_ap_mbps} Mbps, ` +
  `at most ${physics.radio_link_mbps} to one tablet, that take ${physics.join_s} s to join; and ${physics.cellular_link_mbps} Mbps of cellular. ` +
  "Radio figures are assumptions: set your own in city.json.";
