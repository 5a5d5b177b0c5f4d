// The search for a title, and the count of its copies.
"use strict";

// This track has a title's poster and synopsis.
const cardTrack = "/card";

// Dates go by the origin's clock.
const hasPassed = (time) => Date.parse(time) <= Date.parse(state.status?.time);

function showMatches() {
  const wanted = fold(byId("title").value);
  const matches = state.titles.filter((title) => !hasPassed(title.until) && fold(title.name).includes(wanted));
  matches.sort((a, b) => a.name.length - b.name.length);
  const buttons = matches.slice(0, mostRows).map(({ name }) => element("button", { onclick: () => chooseTitle(name) }, name));
  refill("matches", matches.length ? [...buttons, ...more(matches)] : [line("No title matches.", "faint")]);
}

// whyClosed gives nothing for a title that is within its dates.
function whyClosed(name) {
  const { from, until } = state.titles.find((title) => title.name === name) ?? {};
  if (hasPassed(until)) return `It is no longer licensed, since ${when(until)}.`;
  return from && !hasPassed(from) ? `It is not yet licensed, and opens on ${when(from)}.` : undefined;
}

function chooseTitle(title) {
  state.title = title;
  state.playlist = null;
  state.layer = heldLayer;
  state.counted = false;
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

function showCopies({ title, gone, placement, tracks: all }) {
  if (title === null || title !== state.title) return; // another was chosen meanwhile
  state.counted = true;
  const tracks = (all ?? []).filter((track) => track.playlist !== cardTrack), closed = whyClosed(title);
  if (gone) return showTracks([], [line(`${title} is no longer in the catalogue.`, "warn")]);
  if (!tracks.some(hasCopies)) {
    return showTracks([], [line(`No access point that is up offers the newest version of ${title}. ${closed ?? "It plays from the origin."}`)]);
  }
  const curves = tracks.map((t) => ({ name: tracks.length > 1 ? t.playlist : title, copies: t.by_position ?? [] }));
  showTracks(tracks, [
    line(title),
    ...(closed ? [line(closed, "warn")] : []),
    line(`In placement ${placement}, on access points that are up:`, "faint"),
    copiesChart(curves, 410, 150),
    table(["track on the map", "copies of first chunk", "median", "fewest"], tracks.map(trackRow))]);
}

function trackRow({ playlist, by_position: copies }) {
  const button = element("button", { onclick() { state.playlist = playlist; state.layer = heldLayer; showMap(); } }, playlist);
  const sorted = Int32Array.from(copies ?? []).sort();
  return [button, ...[copies?.[0], sorted[sorted.length >> 1], sorted[0]].map((n) => count(n ?? 0))];
}

function showTracks(tracks, parts) {
  refill("copies", parts);
  state.tracks = tracks;
  showMap();
}
