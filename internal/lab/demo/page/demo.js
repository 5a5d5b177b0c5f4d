// Plays the clip with hls.js, as any page could, and shows what the tablet reports meanwhile.

import { TownMap } from "./map.js";

const $ = (selector) => document.querySelector(selector);
const video = $("video");
const town = await (await fetch("town")).json();
const map = new TownMap($("#map"), town);
const addItem = (list, textContent) => Object.assign($(list).appendChild(document.createElement("li")), { textContent });
const cells = town.Rungs[0].Chunks.map((_, i) => addItem("#chunks", i));
cells.forEach((cell, i) => (cell.dataset.number = i));
const pictures = town.Rungs.map((rung) => `${rung.Resolution.split("x")[1]}p`);
pictures.forEach((name) => addItem("#rungs", name));

// The tablet keeps the cushion. It can replace a small chunk that it holds, but not one that the player has.
const bufferSeconds = 8;

let player;
let ride; // its address, and when it began
let failure;
// These are in milliseconds. Waits for the start and after a seek are no stalls.
let stalled, stalledSince;

function play() {
  player?.destroy();
  ride = failure = stalledSince = undefined;
  stalled = 0;
  player = new Hls({ maxMaxBufferLength: bufferSeconds });
  player.on(Hls.Events.MANIFEST_LOADED, (_, { url }) => (ride = { url: url.replace(/views\/.*/, "progress") }));
  player.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && (failure = `The player stopped: ${details}. Reload to start again.`));
  player.loadSource("clip.m3u8");
  player.attachMedia(video);
}

const stalledNow = () => stalled + (stalledSince ? performance.now() - stalledSince : 0);
video.addEventListener("waiting", () => {
  if (video.currentTime > 0.5 && !video.seeking) stalledSince ??= performance.now();
});
video.addEventListener("playing", () => {
  stalled = stalledNow();
  stalledSince = undefined;
});

// A seek out of the buffer goes to its chunk's start. In the cut, less than a whole chunk would run out before the next has come.
video.addEventListener("seeking", () => {
  const margin = 0.25; // hls.js takes a time this near an edge for either chunk.
  const { currentTime: at, buffered } = video;
  const isBuffered = Array.from({ length: buffered.length }).some((_, i) => buffered.start(i) <= at && at <= buffered.end(i));
  const chunk = player.latestLevelDetails?.fragments.findLast(({ start }) => start <= at);
  if (!isBuffered && chunk && at > chunk.start + 2 * margin) video.currentTime = chunk.start + margin;
});

// Gives, for each chunk that is whole in a rung, its last piece: it may have begun at an earlier access point.
function arrivalsIn(rung, pieces) {
  const sizes = town.Rungs[rung].Chunks;
  const whole = sizes.map(() => undefined);
  const radioBytes = sizes.map(() => 0);
  const cellularBytes = sizes.map(() => 0);
  for (const piece of pieces.filter((p) => p.rung === rung)) {
    const i = piece.chunk;
    (piece.source === "cellular" ? cellularBytes : radioBytes)[i] += piece.bytes;
    if (radioBytes[i] >= sizes[i] && piece.source !== "cellular") whole[i] = piece;
    else if (radioBytes[i] + cellularBytes[i] >= sizes[i]) whole[i] ??= { ...piece, source: "cellular", ap: -1 };
  }
  return whole;
}

// Gives each chunk in the rung that the player was handed, or else in the best that the tablet holds.
function arrivals(pieces, handed) {
  const byRung = town.Rungs.map((_, rung) => arrivalsIn(rung, pieces));
  return cells.map((_, i) => byRung[handed[i]]?.[i] ?? byRung.map((whole) => whole[i]).find(Boolean));
}

function show({ now, vehicle, pieces, handed, cut }, since) {
  const whole = arrivals(pieces, handed);
  const playing = Math.min(Math.floor(video.currentTime / town.ChunkS), cells.length - 1);
  const came = (a) => `came in ${pictures[a.rung]} ${a.ap < 0 ? "over cellular" : `from access point ${town.APs[a.ap].Name}`}`;
  cells.forEach((cell, i) => {
    cell.className = whole[i]?.source ?? "missing";
    cell.classList.toggle("playing", i === playing);
    cell.classList.toggle("ahead", Boolean(whole[i]) && i > playing);
    cell.style.setProperty("--height", whole[i] ? `${100 * (1 - whole[i].rung / pictures.length)}%` : "");
    cell.title = whole[i] ? `It ${came(whole[i])}` : "Not here yet";
  });
  for (const source of ["placed", "passed", "cellular"]) $(`#${source}`).textContent = whole.filter((a) => a?.source === source).length;
  $("#stalled").textContent = `${(stalledNow() / 1000).toFixed(1)} s`;
  map.tag(vehicle, whole, playing);
  const inCut = cut.from <= now && now < cut.to;
  const joined = map.move(vehicle, since, now, inCut ? cut.dark : []);
  const outOfRange = inCut ? "No Wi-Fi, and cellular is crowded." : "Between access points.";
  const where = joined === undefined ? outOfRange : `In range of ${town.APs[joined].Name}.`;
  const what = whole[playing] ? `Chunk ${playing} ${came(whole[playing])}.` : `Waiting for chunk ${playing}.`;
  $("#status").textContent = failure ?? `${what} ${where}`;
  $("#status").classList.toggle("cut", inCut);
}

video.addEventListener("ended", play);
play();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, 150));
  const current = ride;
  const answer = current && (await fetch(current.url).catch(() => undefined));
  if (answer?.ok) {
    const progress = await answer.json();
    show(progress, (current.since ??= progress.now));
  } else if (answer) {
    $("#status").textContent = "A newer page has taken this tablet. Reload to start again.";
    break;
  } else if (current) {
    $("#status").textContent = "The demo does not answer. This page goes on trying.";
  } else if (failure) {
    $("#status").textContent = failure;
  }
}
