// The parts of the page that show /v1/status.
"use strict";

const line = (text, className = "") => element("p", { className }, text);

function showState(text, tone) {
  Object.assign(byId("state"), { textContent: text, className: tone });
}

const capitalised = (text) => text.charAt(0).toUpperCase() + text.slice(1);

function showStatus(status) {
  const { fleet, origins, passengers, cellular } = status;
  byId("updated").textContent = `Updated ${new Date(status.time).toLocaleTimeString()}`;

  const expected = fleet.total - fleet.retired - (fleet.away ?? 0);
  byId("figures").replaceChildren(
    figure(count(fleet.up), `of ${counted(expected, "access point")} up`, fleet.up < expected ? "bad" : ""),
    figure(count(fleet.load.tablets), `${noun(fleet.load.tablets, "tablet")} in range`),
    figure(percent(passengers.stall_share), `of viewing stalled, ${passengers.start_wait_seconds.toFixed(1)} s to start`, passengers.stall_share > 0.02 ? "bad" : ""),
    figure(passengers.cellular_load.toFixed(3), `cellular load, for a budget of ${cellular.budget}`),
    figure(percent(fleet.load.late_share), "of requests not met in time"),
    figure(percent(fleet.load.radio), "of radios in use"),
    figure(percent(fleet.load.backhaul), fleet.load.fill > 0 ? `of backhaul in use, ${percent(fleet.load.fill)} for filling` : "of backhaul in use"),
    figure(count(status.titles), `${noun(status.titles, "title")}, ${count(status.unplaced_titles)} not yet placed`));
  byId("rollout").replaceChildren(...releaseState(status.release), ...activePlacement(status), ...pendingPlacement(status));
  byId("repair").replaceChildren(...repairState(status.repair));
  byId("events").replaceChildren(...nextEvents(status.events));
  byId("cellular").replaceChildren(...cellularState(passengers, cellular));
  showOrigins(origins, ({ up, leader }) => (up ? [leader ? "leader" : "up", "good"] : ["down", "bad"]));
}

// stateOf gives a node's state in a word, and its tone.
function showOrigins(origins, stateOf) {
  const row = (origin) => {
    const [word, className] = stateOf(origin);
    return [origin.name, element("span", { className }, word), count(origin.aps), element("span", { className: "version" }, origin.version)];
  };
  byId("origins").replaceChildren(table(["node", "state", "access points", "version"], (origins ?? []).map(row)));
}

const when = (time) => new Date(time).toLocaleString([], { dateStyle: "short", timeStyle: "short" });

function nextEvents(events) {
  if (!events?.count) return [line("None is announced.", "faint")];
  const lines = events.next.map(({ kind, tablets, from, to, note, access_points: aps, awaits_plan: waits }) => line(
    `${capitalised(kind)}${tablets ? ` of ${count(tablets)}` : ""}: ${counted(aps.count, "access point")}, ${when(from)} to ${when(to)}${waits ? ", not yet planned for" : ""}. ${note ?? ""}`));
  return events.count > lines.length ? [...lines, line(`and ${count(events.count - lines.length)} more`, "faint")] : lines;
}

function cellularState({ cellular_bytes: spent, capped_vehicles: capped, overclaims }, { load, price, surcharges, month }) {
  const full = Object.entries(surcharges ?? {}).map(([district, surcharge]) => [district || "no district", surcharge.toFixed(2)]);
  return [line(`${bytes(spent)} in five minutes. The load is now ${load.toFixed(3)}, at a price of ${price.toFixed(2)}.`),
    line(`${bytes(month.spent_bytes)} this month${month.allowance_bytes ? `, of an allowance of ${bytes(month.allowance_bytes)}` : ""}.`),
    ...(month.ration ? [line(`To keep that, it brings pictures of about ${percent(2 ** -month.ration)} of the full size, or the smallest.`, "warn")] : []),
    ...(capped ? [line(`${counted(capped, "vehicle")} at the monthly cap.`, "warn")] : []),
    ...(overclaims?.length ? [table(["tells of more than can be", "of"], overclaims.slice(0, 5).map(({ device, of }) => [device, of]))] : []),
    ...(full.length ? [table(["full in", "surcharge"], full)] : [])];
}

function activePlacement({ active, fleet }) {
  if (!active) return [line("No placement is active yet.", "faint")];
  return [line(`Active: ${active.number} (${active.reason}), ${bytes(active.bytes)}, served by ${count(fleet.switched)} of ${count(fleet.up)}.`),
    ...givenUp(active.given_up)];
}

const timeLeft = (seconds) => (seconds > 0 ? ` About ${duration(seconds)} left.` : "");

function releaseState(release) {
  if (!release) return [];
  const chain = release.links > 1 ? `: link ${release.link} in a chain of about ${release.links}` : "";
  const rows = ["placed", "filling", "waiting"].filter((state) => release[state].count > 0).map((state) => {
    const { count: all, names } = release[state];
    if (!names) return line(`${counted(all, "title")} ${state}`, "faint"); // A monitor is told of none under embargo.
    const others = all > names.length ? ` and ${count(all - names.length)} more` : "";
    return line(`${counted(all, "title")} ${state}: ${names.join(", ")}${others}`, "faint");
  });
  return [element("p", {}, element("b", {}, `${capitalised(release.reason)}${chain}.${timeLeft(release.seconds_left)}`)), ...rows];
}

function pendingPlacement({ pending, rollout, release }) {
  const shown = 5;
  if (!pending || !rollout) return [line(release ? "The next link is being planned." : "Nothing is pending.", "faint")];
  const parts = [
    line(`Pending: ${pending.number} (${pending.reason}).`),
    element("progress", { max: Math.max(rollout.bytes, 1), value: rollout.bytes - rollout.bytes_left }),
    line(`${count(rollout.ready)} of ${count(rollout.required)} ready, ${bytes(rollout.bytes_left)} to fill.${release ? "" : timeLeft(rollout.seconds_left)}`),
  ];
  const waiting = rollout.waiting_for ?? [];
  if (waiting.length) {
    parts.push(table(["waiting for", "why", "to fill", "time"], waiting.slice(0, shown).map((ap) =>
      [ap.name, ap.reason, bytes(ap.bytes_left), ap.seconds_left > 0 ? duration(ap.seconds_left) : "unknown"])));
  }
  return [...parts, ...givenUp(rollout.given_up)];
}

function givenUp({ aps, bytes: dropped }) {
  return aps > 0 ? [line(`Given up for now: ${bytes(dropped)} on ${counted(aps, "access point")}.`, "warn")] : [];
}

function repairState(repair) {
  if (!repair || (repair.lost_aps === 0 && repair.stage === "done")) return [line("No copies are lost.", "faint")];
  const gone = repair.lost_aps - repair.refilling_aps, parts = [];
  if (gone > 0) parts.push(line(`${counted(gone, "access point")} unreachable or retired.`));
  if (repair.refilling_aps > 0) parts.push(line(`${counted(repair.refilling_aps, "access point")} up, and filling again.`));
  if (repair.stage === "grace" && repair.at_targets) {
    return [...parts, line(`${bytes(repair.lost_bytes)} of copies lost. The others hold enough of every chunk, so nothing has to be copied.`, "good")];
  }
  if (repair.stage === "done") parts.push(line("Repair is done.", "good"));
  else if (repair.lost_aps > 0) parts.push(line(`${bytes(repair.lost_bytes)} of copies lost. Stage: ${repair.stage}.`));
  else parts.push(line("No access point is lost, but the placement is not yet as planned."));
  if (repair.grace_seconds_left > 0) parts.push(line(`The bulk waits ${duration(repair.grace_seconds_left)} more for power to return.`, "faint"));
  if (repair.shortfall_bytes > 0) parts.push(line(`Shortfall: the remaining disks have no room for ${bytes(repair.shortfall_bytes)}.`, "bad"));
  return parts;
}
