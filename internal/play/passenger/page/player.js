// The screen on which a title plays, and its controls.

import { playLink } from "./about.js";
import { Bookmark } from "./bookmark.js";
import { nextEpisode } from "./browse.js";
import { $, element, say } from "./dom.js";
import { tr } from "./language.js";
import { Playback } from "./playback.js";
import { clock, trackName } from "./words.js";

const skipSeconds = 10;
// The controls go this many milliseconds after the last touch.
const idleAfter = 4000;

const screen = $("#player");
const video = $("video");
let playback;
let playing; // the title's name
let bookmark;
// An episode that follows by itself is the same passenger's, so it is noted in the same history.
let followsIn;
let message; // the last that playback has told
let idleTimer;
let scrubbing = false;

export function showPlayer(name) {
  playing = name;
  bookmark = new Bookmark(name, followsIn);
  followsIn = undefined;
  $("#next").hidden = true;
  scrubbing = false;
  $("#playing").textContent = name;
  screen.hidden = false;
  playback = new Playback(name, bookmark, video, tell, tellAside);
  screen.focus();
}

// The promise is kept once the passenger's place is saved.
export async function hidePlayer() {
  const stopped = playback?.stop();
  playback = undefined;
  screen.hidden = true;
  $("#choices").close();
  await stopped;
}

const hasFailed = () => Boolean(message) && !message.waiting;

function tell(news) {
  const isNews = news !== message;
  message = news;
  $("#retry").hidden = $("#leave").hidden = !hasFailed();
  $("#hold").hidden = hasFailed();
  screen.classList.toggle("unstarted", hasFailed() || !video.duration);
  showState();
  if (message?.advice || !message) wake();
  if (isNews && hasFailed()) findNext({ sure: true });
}

function tellAside(text) {
  $("#aside").hidden = !text;
  $("#aside").textContent = text ?? "";
}

function togglePause() {
  playback.togglePause();
  showState();
}

function wake() {
  screen.classList.remove("idle");
  clearTimeout(idleTimer);
  idleTimer = setTimeout(rest, idleAfter);
}

function rest() {
  const inUse = playback?.paused || scrubbing || !$("#notice").hidden || screen.querySelector(":focus-visible");
  if (!inUse) screen.classList.add("idle");
}

const setIcon = (button, name) => button.querySelector("use").setAttribute("href", `#i-${name}`);
const fill = (slider) => slider.style.setProperty("--part", `${(100 * slider.value) / slider.max}%`);

function showState() {
  const seek = $("#seek");
  seek.max = Math.floor(video.duration) || 1;
  if (!scrubbing) seek.value = Math.floor(video.currentTime);
  seek.ariaValueText = clock(seek.valueAsNumber);
  fill(seek);
  $("#time").textContent = `${clock(seek.valueAsNumber)} / ${clock(Number(seek.max))}`;
  const paused = Boolean(playback?.paused);
  say($("#notice"), (hasFailed() || !paused) && message); // Nobody waits for a film that is paused.
  $("#toggle").ariaLabel = paused ? tr("Play") : tr("Pause");
  setIcon($("#toggle"), paused ? "play" : "pause");
  $("#mute").ariaPressed = video.muted;
  setIcon($("#mute"), video.muted ? "muted" : "sound");
  $("#volume").value = video.muted ? 0 : video.volume;
  fill($("#volume"));
  $("#choose").hidden = !playback || (playback.sounds.tracks.length < 2 && playback.subtitles.tracks.length === 0);
}

function showChoices(fieldset, { tracks, chosen }, choose, noneName) {
  const option = (name, index) => {
    const radio = element("input", { type: "radio", name: fieldset.id, checked: index === chosen, onchange: () => choose(index) });
    return element("label", {}, radio, name);
  };
  const options = tracks.map((track, index) => option(trackName(track, tracks), index));
  if (noneName) options.unshift(option(noneName, -1));
  fieldset.hidden = tracks.length === 0;
  fieldset.querySelector("div").replaceChildren(...options);
}

// An empty fragment would scroll the list to its top. The step that Forward keeps names no film.
function leave() {
  if (history.state?.isOverList) {
    history.replaceState({ isLeft: true }, "", `#left=${Date.now()}`); // It must differ from the list's, or there is no event.
    history.back();
  } else if (!history.state?.isLeft) location.replace("#films");
}

// Gives whether the passenger is still at the same title.
async function findNext({ sure }) {
  const asker = playback;
  const next = await nextEpisode(playing, { sure });
  if (!playback || asker !== playback) return false;
  bookmark.next = next;
  $("#next").hidden = !next;
  return true;
}

// The episode that was next at this one's start may have gone since.
async function goOn(inHistory) {
  if (!(await findNext({ sure: true }))) return;
  if (!bookmark.next) return leave();
  followsIn = inHistory;
  const { state } = history;
  location.replace(playLink({ name: bookmark.next }));
  history.replaceState(state, "");
}

const clicks = {
  next: () => goOn(),
  back: leave,
  leave,
  retry() {
    playback.stop();
    playback = undefined;
    showPlayer(playing);
  },
  restart: () => playback.seek(0),
  rewind: () => playback.seek(video.currentTime - skipSeconds),
  forward: () => playback.seek(video.currentTime + skipSeconds),
  toggle: togglePause,
  hold: togglePause,
  mute: () => (video.muted = !video.muted),
  full: () => (document.fullscreenElement ? document.exitFullscreen() : screen.requestFullscreen()),
  choose() {
    showChoices($("#sounds"), playback.sounds, (index) => playback.chooseSound(index));
    showChoices($("#subtitles"), playback.subtitles, (index) => playback.chooseSubtitles(index), tr("Off"));
    $("#choices").showModal();
  },
  done: () => $("#choices").close(),
};
for (const [id, click] of Object.entries(clicks)) $(`#${id}`).addEventListener("click", click);
$("#full").hidden = !document.fullscreenEnabled;

function endScrubbing() {
  scrubbing = false;
  showState();
  wake();
}

// The film moves only when the finger lifts, since each seek has the tablet fetch a chunk.
$("#seek").addEventListener("input", () => {
  scrubbing = true;
  showState();
});
$("#seek").addEventListener("change", ({ target }) => {
  scrubbing = false;
  playback.seek(target.valueAsNumber);
});
// A finger that lifts where it began makes no change. One that does comes first, in the same task.
for (const type of ["mouseup", "touchend", "touchcancel", "blur"]) {
  $("#seek").addEventListener(type, () => setTimeout(endScrubbing));
}
$("#volume").addEventListener("input", ({ target }) => {
  video.volume = target.valueAsNumber;
  video.muted = false;
});

// Space pauses wherever the focus is, and Enter presses a button.
addEventListener("keydown", (event) => {
  if (event.key !== " " || !playback || hasFailed() || $("#choices").open) return;
  event.preventDefault();
  if (!event.repeat) togglePause();
});
screen.addEventListener("click", ({ target }) => (target === video && !screen.matches(".idle") ? rest() : wake()));
for (const type of ["input", "change", "keydown"]) screen.addEventListener(type, wake);
for (const type of ["timeupdate", "durationchange", "play", "pause", "volumechange"]) video.addEventListener(type, showState);
video.addEventListener("pause", wake);
video.addEventListener("ended", () => goOn(bookmark.history));
// A link to a title opens it before the list has come, and the list must not hold up its start.
video.addEventListener("loadeddata", () => findNext({ sure: false }));
