// The parts of the page that show /v1/status.
"use strict";

const line = (text, className = "") => element("p", { className }, text);

function showState(text, tone) {
  Object.assign(byId("state"), { textContent: text, className: tone });
}

function showSummary(status) {
  const { origins } = status;
  const originsDown = (origins ?? []).filter((origin) => !origin.up).length;
  if (status.problem) showState(status.problem, "bad");
  else if (originsDown > 0) showState(`${originsDown} of ${origins.length} origin nodes down`, "bad");
  else if (status.planning) showState("Planning", "warn");
  else if (status.pending) showState(`Rolling out ${status.pending.number}`, "warn");
  else if (status.repair?.stage === "shortfall") showState("Copies are short of their targets, and the disks have no room", "bad");
  else if (status.repair?.stage === "grace") showState("Copies are short of their targets, while power may yet return", "warn");
  else if (status.held) showState("New titles are held back from planning", "warn");
  else showState(status.settled ? "Settled" : "Not yet settled", status.settled ? "good" : "warn");
}

function showStatus(status) {
  const { fleet, origins } = status;
  byId("updated").textContent = `Updated ${new Date(status.time).toLocaleTimeString()}`;

  const expected = fleet.total - fleet.retired;
  byId("figures").replaceChildren(
    figure(count(fleet.up), `of ${count(expected)} access points up`, fleet.up < expected ? "bad" : ""),
    figure(count(fleet.load.tablets), "tablets in range"),
    figure(percent(fleet.load.late_share), "of requests not met in time"),
    figure(percent(fleet.load.radio), "of radios in use"),
    figure(percent(fleet.load.backhaul), fleet.load.fill > 0 ? `of backhaul in use, ${percent(fleet.load.fill)} for filling` : "of backhaul in use"),
    figure(count(status.titles), `titles, ${count(status.unplaced_titles)} not yet placed`));
  byId("rollout").replaceChildren(...activePlacement(status), ...pendingPlacement(status));
  byId("repair").replaceChildren(...repairState(status.repair));
  byId("origins").replaceChildren(table(["node", "state", "access points"], (origins ?? []).map((origin) => [
    origin.name,
    element("span", { className: origin.up ? "good" : "bad" }, origin.up ? (origin.leader ? "leader" : "up") : "down"),
    count(origin.aps)])));
}

function activePlacement({ active, fleet }) {
  if (!active) return [line("No placement is active yet.", "faint")];
  return [line(`Active: ${active.number} (${active.reason}), ${bytes(active.bytes)}, served by ${count(fleet.switched)} of ${count(fleet.up)}.`),
    ...givenUp(active.given_up)];
}

function pendingPlacement({ pending, rollout }) {
  const shown = 5;
  if (!pending || !rollout) return [line("Nothing is pending.", "faint")];
  const chain = rollout.links > 1 ? `, link ${rollout.link} in a chain of about ${rollout.links}` : "";
  const parts = [
    line(`Pending: ${pending.number} (${pending.reason})${chain}.`),
    element("progress", { max: Math.max(rollout.bytes, 1), value: rollout.bytes - rollout.bytes_left }),
    line(`${count(rollout.ready)} of ${count(rollout.required)} ready, ${bytes(rollout.bytes_left)} to fill. ` +
      (rollout.seconds_left > 0 ? `About ${duration(rollout.seconds_left)} left${chain ? " in all" : ""}.` : "")),
  ];
  if (rollout.waiting_for?.length) {
    parts.push(table(["waiting for", "why", "to fill", "time"], rollout.waiting_for.slice(0, shown).map((ap) =>
      [ap.name, ap.reason, bytes(ap.bytes_left), ap.seconds_left > 0 ? duration(ap.seconds_left) : "unknown"])));
  }
  return [...parts, ...givenUp(rollout.given_up)];
}

function givenUp({ aps, bytes: dropped }) {
  return aps > 0 ? [line(`Given up for now: ${bytes(dropped)} on ${count(aps)} access points.`, "warn")] : [];
}

function repairState(repair) {
  if (!repair) return [line("No copies are lost.", "faint")];
  const parts = [line(`${count(repair.lost_aps)} access points are unreachable, with ${bytes(repair.lost_bytes)} of copies. Stage: ${repair.stage}.`)];
  if (repair.grace_seconds_left > 0) parts.push(line(`The bulk waits ${duration(repair.grace_seconds_left)} more for power to return.`, "faint"));
  if (repair.shortfall_bytes > 0) parts.push(line(`Shortfall: the remaining disks have no room for ${bytes(repair.shortfall_bytes)}.`, "bad"));
  return parts;
}
