// The counts of access points and tablets, and those that are quiet or are searched for.
"use strict";

function readDevices() {
  const search = byId("device").value.trim();
  return get(`devices?${new URLSearchParams({ limit: mostRows, ...(search ? { search } : { state: "quiet" }) })}`);
}

function deviceRow(device) {
  const contact = device.last_contact ? when(device.last_contact) : "none";
  return [[device.name, device.vehicle].filter(Boolean).join(", "),
    element("span", { className: device.state === "quiet" ? "warn" : "" }, contact), device.version ?? ""];
}

function showDevices({ access_points, tablets, matches, devices }) {
  const counts = (kind, c) => [kind, ...[c.heard, c.quiet, c.new, c.settings_behind].map(count)];
  refill("devices", [
    table(["", "heard", "quiet", "new", "old settings"], [counts("access points", access_points), counts("tablets", tablets)]),
    ...(devices.length ? [table(["device", "last contact", "version"], devices.map(deviceRow))] : []),
    ...(!matches && byId("device").value.trim() ? [line("No device matches.", "faint")] : []),
    ...(matches > devices.length ? [line(`and ${count(matches - devices.length)} more`, "faint")] : [])]);
}
