// Plays the clip with hls.js, as any page could, and shows what the tablet reports meanwhile.

import { TownMap } from "./map.js";

const $ = (selector) => document.querySelector(selector);
const video = $("video");
const town = await (await fetch("town")).json();
const map = new TownMap($("#map"), town);
const cells = town.Chunks.map((_, i) => Object.assign($("#chunks").appendChild(document.createElement("li")), { textContent: i }));

let player;
let ride; // its address, and when it began
let failure;

function play() {
  player?.destroy();
  ride = failure = undefined;
  // The tablet holds the buffer. A short one here leaves it the most time to find each chunk.
  player = new Hls({ maxBufferLength: 8, maxMaxBufferLength: 8 });
  player.on(Hls.Events.MANIFEST_LOADED, (_, { url }) => (ride = { url: url.replace(/views\/.*/, "progress") }));
  player.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && (failure = `The player stopped: ${details}. Reload to start again.`));
  player.loadSource("clip.m3u8");
  player.attachMedia(video);
}

// Gives, for each whole chunk, its last piece: a chunk may have begun at an earlier access point.
function arrivals(pieces) {
  const whole = new Array(town.Chunks.length).fill(undefined);
  const radioBytes = town.Chunks.map(() => 0);
  const cellularBytes = town.Chunks.map(() => 0);
  for (const piece of pieces) {
    const i = piece.chunk;
    (piece.source === "cellular" ? cellularBytes : radioBytes)[i] += piece.bytes;
    if (radioBytes[i] >= town.Chunks[i] && piece.source !== "cellular") whole[i] = piece;
    else if (radioBytes[i] + cellularBytes[i] >= town.Chunks[i]) whole[i] ??= { ...piece, source: "cellular", ap: -1 };
  }
  return whole;
}

function show({ now, vehicle, pieces }, since) {
  const whole = arrivals(pieces);
  const playing = Math.min(Math.floor(video.currentTime / town.ChunkS), cells.length - 1);
  const from = (a) => (a.ap < 0 ? "over cellular" : `from access point ${town.APs[a.ap].Name}`);
  cells.forEach((cell, i) => {
    cell.className = `${whole[i]?.source ?? "missing"} ${i === playing ? "playing" : ""}`;
    cell.title = whole[i] ? `Came ${from(whole[i])}` : "Not here yet";
  });
  for (const source of ["placed", "passed", "cellular"]) $(`#${source}`).textContent = whole.filter((a) => a?.source === source).length;
  map.tag(vehicle, whole, playing);
  const joined = map.move(vehicle, since, now);
  const where = joined === undefined ? "Between access points." : `In range of ${town.APs[joined].Name}.`;
  const what = whole[playing] ? `Chunk ${playing} came ${from(whole[playing])}.` : `Waiting for chunk ${playing}.`;
  $("#status").textContent = failure ?? `${what} ${where}`;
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
  } else if (current) {
    $("#status").textContent = answer ? "A newer page has taken this tablet. Reload to start again." : "The demo has ended.";
    break;
  } else if (failure) {
    $("#status").textContent = failure;
  }
}
