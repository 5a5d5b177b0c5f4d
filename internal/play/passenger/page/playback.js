// Plays one title with hls.js, or else with the browser's own HLS, and keeps it going through failures.

import { beginView, putProgress } from "./api.js";
import { Licences } from "./drm.js";
import { followAgeLimit, getAgeLimit } from "./limit.js";
import { NativePlayer, needsNative } from "./native.js";
import { sendAtOnce } from "./outbox.js";
import { doubt } from "./screen.js";
import { Stopwatch } from "./stopwatch.js";
import { asides, isCommentary, messages } from "./words.js";

// These are in milliseconds. A power cut loses at most saveEvery of the passenger's place.
const saveEvery = 5000;
const retryAfter = 2000;
// A shorter wait gets no spinner, and one of stalledAfter is explained.
const loadingAfter = 500;
const stalledAfter = 6000;
// The browser's own HLS may give up without a word. This is longer than the tablet keeps a request waiting.
const nativeHangsAfter = 45_000;
// It names no cause of a failure either, so a film that fails at once this often in a row counts as unplayable.
const nativeTries = 3;
// A start in a film's last frames never plays, so one leaves at least this many seconds.
const leastLeft = 2;
// A film that waits with this many seconds in its buffer does not wait for a chunk.
const enoughToPlay = 1;

// A choice is kept as "language/name", so that it carries over to a title with other names for its tracks.
// Forced subtitles have only signs and foreign speech, so they and full ones stand in for each other last.
// So do a description of the picture and the plain sound.
const forcedMark = "/forced";
const describedMark = "/described";

function markOf(track) {
  if (track.forced) return forcedMark;
  return track.characteristics?.includes("public.accessibility.describes-video") ? describedMark : "";
}

const keyOf = (track) => (track ? `${track.lang ?? ""}/${track.name}${markOf(track)}` : "");

export function indexOf(key, tracks) {
  const mark = [forcedMark, describedMark].find((ending) => key.endsWith(ending)) ?? "";
  const isSame = (track) => keyOf(track) === key;
  const wasSame = (track) => keyOf(track) === key + describedMark; // An earlier release marked no description.
  const inLanguage = (track) => track.lang && !isCommentary(track) && key.startsWith(`${track.lang}/`);
  const ofKind = (track) => inLanguage(track) && markOf(track) === mark;
  const isPlain = (track) => ofKind(track) && track.autoselect;
  const isMain = (track) => ofKind(track) && track.default;
  const found = [isSame, (track) => isPlain(track) && isMain(track), isPlain, wasSame, isMain, ofKind, inLanguage].map((fits) => tracks.findIndex(fits));
  return found.find((index) => index >= 0) ?? -1;
}

export class Playback {
  #name;
  #video;
  #tell;
  #tellAside;
  #hls;
  #place;
  #started = false;
  #mended = false;
  #nativeFailures = { count: 0 };
  #stopped = new AbortController();
  #attached;
  #waitingSince;
  #bookmark;
  #licences;
  // The view in hand, what it has shown, and what the tablet was last told of that.
  #view;
  #stopwatch;
  #reported;
  // Whether the passenger has paused, for the time without a view.
  #paused = false;
  // Whether the film has stopped for want of a chunk. A start or a seek is no stall.
  #stalled = false;
  // Where in the film the last chunk begins that was refused for good.
  #refusedAt;
  // Whether the tablet has blamed itself for the last chunk that it refused.
  #tabletFails = false;

  // tell is given a message for the passenger, or nothing once the film plays. tellAside is the same for
  // a line that doesn't stop the film.
  constructor(name, bookmark, video, tell, tellAside) {
    this.#name = name;
    this.#bookmark = bookmark;
    this.#video = video;
    this.#tell = tell;
    this.#tellAside = tellAside;
    const on = (target, type, listener) => target.addEventListener(type, listener, { signal: this.#stopped.signal });
    on(video, "canplay", () => this.#ready());
    on(video, "playing", () => this.#ready());
    on(video, "waiting", () => {
      this.#waitingSince ??= performance.now();
      this.#setStalled(this.#started && !video.seeking);
    });
    on(video, "seeking", () => (this.#waitingSince ??= performance.now()));
    on(video, "waitingforkey", () => this.#licences?.noteMissingKey());
    on(video, "seeked", () => this.#ready());
    on(video, "pause", () => this.#save());
    on(video, "play", () => {
      this.#paused = false;
      this.#report();
    });
    on(video, "timeupdate", () => this.#stopwatch?.read());
    on(video, "seeking", () => this.#stopwatch?.leap());
    on(window, "pagehide", () => {
      this.#save();
      sendAtOnce();
    });
    const timers = [setInterval(() => this.#save(), saveEvery), setInterval(() => this.#explainWait(), loadingAfter / 2)];
    this.#stopped.signal.addEventListener("abort", () => timers.forEach(clearInterval));
    tell(messages.starting);
    tellAside();
    this.#open();
  }

  // The promise is kept once the place is saved, also if the pause at a film's end has only just begun that.
  stop() {
    this.#save();
    this.#stopped.abort();
    this.#detach();
    return this.#bookmark.saved;
  }

  get paused() {
    return this.#hls ? this.#video.paused : this.#paused;
  }

  togglePause() {
    this.#paused = !this.paused;
    if (!this.#hls) return;
    if (this.#paused) this.#video.pause();
    else this.#video.play().catch(() => {}); // A pause may overtake it.
  }

  seek(seconds) {
    this.#stopwatch?.read();
    this.#video.currentTime = seconds;
    this.#setStalled(false);
  }

  get sounds() {
    return { tracks: this.#hls?.audioTracks ?? [], chosen: this.#hls?.audioTrack };
  }

  get subtitles() {
    return { tracks: this.#hls?.subtitleTracks ?? [], chosen: this.#hls?.subtitleTrack };
  }

  chooseSound(index) {
    this.#hls.audioTrack = index;
    this.#place.sound = keyOf(this.#hls.audioTracks[index]);
    this.#save();
  }

  // An index of -1 turns them off.
  chooseSubtitles(index) {
    this.#hls.subtitleTrack = index;
    this.#tellAside();
    this.#place.subtitles = keyOf(this.#hls.subtitleTracks[index]) || "off";
    this.#save();
  }

  async #open() {
    try {
      const [limit, place] = await Promise.all([getAgeLimit(), this.#place ?? this.#bookmark.findPlace()]);
      this.#place = place;
      const begun = await beginView(this.#name);
      if (!this.#stopped.signal.aborted) this.#attach({ ...begun, limit });
    } catch (failure) {
      if (this.#stopped.signal.aborted) return;
      const message = messages[failure.cause] ?? messages.unplayable;
      this.#tell(message);
      if (message.waiting) setTimeout(() => this.#stopped.signal.aborted || this.#open(), retryAfter);
    }
  }

  #attach(begun) {
    const { playlist, view, limit } = begun;
    this.#view = view;
    this.#attached = new AbortController();
    followAgeLimit(limit, playlist, this.#attached.signal, () => {
      this.#detach();
      this.#open(); // Its answer says why.
    });
    this.#stopwatch = new Stopwatch(this.#video);
    this.#tell(this.#unlessTabletFails(messages.starting));
    this.#waitingSince = performance.now();
    this.#licences = new Licences();
    this.#hls = needsNative(this.#video) ? this.#startNative(playlist) : this.#startHls(begun);
    if (!this.#paused) this.#video.play().catch(() => {}); // If the browser wants a tap first, the play button is shown.
  }

  #chooseSavedSound(player) {
    const index = indexOf(this.#place.sound, player.audioTracks);
    if (index >= 0) player.audioTrack = index;
  }

  #startNative(playlist) {
    const player = new NativePlayer(this.#video, playlist, {
      startIn: (length) => (this.#place.seconds < length ? Math.min(this.#place.seconds, length - leastLeft) : 0),
      onTrack: () => {
        this.#chooseSavedSound(player);
        if (this.#place.subtitles) player.subtitleTrack = indexOf(this.#place.subtitles, player.subtitleTracks);
      },
      onError: (error) => this.#recoverNative(error?.code === MediaError.MEDIA_ERR_NETWORK || this.#waited() > stalledAfter),
    });
    return player;
  }

  // The answer to a new view says what is wrong, if the tablet knows.
  #recoverNative(ofNetwork) {
    const paused = this.#paused; // A browser pauses a film that has failed.
    this.#detach();
    this.#paused = paused;
    const { count, at } = this.#nativeFailures;
    const { seconds } = this.#place;
    this.#nativeFailures = { count: ofNetwork ? 0 : Math.abs(seconds - at) < leastLeft ? count + 1 : 1, at: seconds };
    const mayWork = this.#nativeFailures.count < nativeTries;
    this.#tell(mayWork ? messages.stalled : messages.unplayable);
    if (mayWork) setTimeout(() => this.#stopped.signal.aborted || this.#open(), retryAfter);
  }

  #startHls(begun) {
    // hls.js looks for an interstitial beside the page, and begins the film from its start when that fails.
    const hls = new Hls({ startPosition: this.#place.seconds || -1, backBufferLength: 60, enableInterstitialPlayback: false, ...this.#licences.settings });
    hls.on(Hls.Events.AUDIO_TRACKS_UPDATED, () => this.#chooseSavedSound(hls));
    // The title may have been published again, and be shorter than the place.
    hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
      const latestStart = details.fragments.filter(({ start }) => start <= details.totalduration - leastLeft).at(-1)?.start ?? 0;
      if (this.#started || this.#place.seconds <= latestStart) return;
      this.#detach();
      this.#place.seconds = this.#place.seconds < details.totalduration ? latestStart : 0;
      this.#attach(begun);
    });
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => {
      this.#tabletFails = false;
      if (frag.type === "subtitle") this.#tellAside();
    });
    hls.on(Hls.Events.ERROR, (_, error) => this.#recover(error));
    hls.loadSource(begun.playlist);
    hls.attachMedia(this.#video);
    return hls;
  }

  #detach() {
    this.#attached?.abort();
    this.#notePlace();
    this.#stalled = false;
    this.#report();
    if (this.#started) this.#paused = this.#video.paused;
    this.#stopwatch = undefined;
    this.#started = false;
    this.#waitingSince = undefined;
    this.#hls?.destroy();
    this.#hls = undefined;
  }

  #recover({ fatal, type, details, response, frag, context, networkDetails }) {
    const cause = networkDetails?.getResponseHeader?.("Roadside-Cause");
    if (response?.code) this.#tabletFails = cause === "tablet";
    const viewHasEnded = response?.code === 410;
    // After such a failure hls.js waits for the browser to get a network, and the tablet needs none.
    const awaitsNetwork = response?.code === 0 && !navigator.onLine;
    const ofSubtitles = frag?.type === "subtitle" || context?.type === "subtitleTrack";
    if (ofSubtitles && type === Hls.ErrorTypes.NETWORK_ERROR) this.#tellAside(asides.noSubtitles);
    // The origin has refused the title or the tablet, and a new view says which. If only that chunk is lost, the film may play up to it.
    const refused = response?.code === 503 && !cause && frag && !ofSubtitles && frag.start !== this.#refusedAt;
    if (refused) this.#refusedAt = frag.start;
    if (!fatal && !viewHasEnded && !awaitsNetwork && !refused) return;
    const hls = this.#hls;
    // The page may not ask another server for a key.
    const keyIsElsewhere = details === Hls.ErrorDetails.KEY_LOAD_ERROR && !frag?.decryptdata?.uri.startsWith(`${location.origin}/`);
    const licenceMayCome = details === Hls.ErrorDetails.KEY_SYSTEM_LICENSE_REQUEST_FAILED && !(response?.code >= 400 && response.code < 500 && response.code !== 429);
    const ofNetwork = (type === Hls.ErrorTypes.NETWORK_ERROR && !keyIsElsewhere && !details.includes("Parsing")) || licenceMayCome;
    const mayPass = !response?.code || ["connection", "cap", "full"].includes(cause) || (ofSubtitles && !viewHasEnded);
    if (ofNetwork && this.#started && mayPass && !licenceMayCome) {
      // The same view needs only an access point, where a new one needs the origin.
      setTimeout(() => hls === this.#hls && hls.startLoad(this.#video.currentTime), retryAfter);
      return;
    }
    // A browser may also turn down, unseen, all that it was shown: for a level, say, or for a sound.
    const codec = details === Hls.ErrorDetails.MANIFEST_INCOMPATIBLE_CODECS_ERROR ? "" : hls.levels[hls.loadLevel]?.videoCodec;
    const mayUseOtherCodec = type === Hls.ErrorTypes.MEDIA_ERROR && doubt(codec);
    const mayWork = ofNetwork || viewHasEnded || mayUseOtherCodec || (this.#started && !this.#mended);
    this.#mended ||= !ofNetwork;
    this.#detach();
    this.#tell(mayWork ? this.#unlessTabletFails(messages.stalled) : messages.unplayable);
    if (mayWork) setTimeout(() => this.#stopped.signal.aborted || this.#open(), refused ? 0 : retryAfter);
  }

  #ready() {
    const hls = this.#hls;
    if (!hls) return;
    // hls.js drops a choice of subtitles that is made before it has the video.
    if (!this.#started && this.#place.subtitles) hls.subtitleTrack = indexOf(this.#place.subtitles, hls.subtitleTracks);
    this.#started = true;
    this.#waitingSince = undefined;
    this.#setStalled(false);
    this.#tell();
  }

  // The tablet can't tell that the player waits for a sound when it has the picture.
  #setStalled(stalled) {
    if (stalled === this.#stalled) return;
    this.#stalled = stalled;
    this.#report();
  }

  // The page goes on trying either way, since a disk may get room again.
  #unlessTabletFails(message) {
    return this.#tabletFails ? messages.tablet : message;
  }

  #waited() {
    return performance.now() - (this.#waitingSince ?? Infinity);
  }

  #explainWait() {
    const waited = this.#waited();
    if (waited > nativeHangsAfter && this.#hls instanceof NativePlayer && !this.#video.paused) return this.#recoverNative(true);
    if (waited > stalledAfter && this.#ahead() > enoughToPlay && this.#licences.isMissingKeyFor(stalledAfter)) {
      this.#detach();
      this.#tell(messages.unplayable);
      return;
    }
    if (waited > stalledAfter) this.#tell(this.#unlessTabletFails(this.#started ? messages.stalled : messages.slowStart));
    else if (waited > loadingAfter && this.#started) this.#tell(messages.loading);
  }

  #notePlace() {
    if (this.#started) this.#place.seconds = this.#video.currentTime;
  }

  // Studios are paid for what is shown, and the tablet can't tell that from what it has given the player.
  #report() {
    if (!this.#stopwatch) return;
    const { currentTime: at, paused } = this.#video;
    const shown = this.#stopwatch.read();
    const stalled = this.#stalled;
    const state = `${this.#view.path} ${shown} ${paused} ${stalled}`;
    if (state === this.#reported) return;
    this.#reported = state;
    putProgress(this.#view, { shown, at, ahead: this.#ahead(), paused, stalled });
  }

  #ahead() {
    const { currentTime: at, buffered } = this.#video;
    const range = [...Array(buffered.length).keys()].find((i) => buffered.start(i) <= at && at <= buffered.end(i));
    return range === undefined ? 0 : buffered.end(range) - at;
  }

  #save() {
    this.#report();
    if (!this.#started) return;
    this.#notePlace();
    this.#bookmark.save(this.#place, this.#video.duration);
  }
}
