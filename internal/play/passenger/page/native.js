// The browser's own HLS, for one that can't run hls.js, such as an iPhone's before iOS 17.1. It has as much of
// hls.js's interface as Playback uses for a film's tracks.

export const needsNative = (video) => !globalThis.Hls?.isSupported() && video.canPlayType("application/vnd.apple.mpegurl") !== "";

const describe = ({ language, label, kind }) => ({
  lang: language,
  name: label,
  default: kind === "main",
  forced: kind === "forced",
  characteristics: { description: "public.accessibility.describes-video", "main-desc": "public.accessibility.describes-video", commentary: "public.auxiliary-content" }[kind],
});

export class NativePlayer {
  #video;
  #destroyed = new AbortController();

  // startIn is given the film's length, and gives the place to begin at. The other two are told of a new track, and of a failure.
  constructor(video, playlist, { startIn, onTrack, onError }) {
    this.#video = video;
    const on = (target, type, listener) => target?.addEventListener(type, listener, { signal: this.#destroyed.signal });
    on(video, "loadedmetadata", () => {
      const start = startIn(video.duration);
      if (start > 0) video.currentTime = start;
    });
    on(video.audioTracks, "addtrack", onTrack);
    on(video.textTracks, "addtrack", onTrack);
    on(video, "error", () => onError(video.error));
    video.src = playlist;
  }

  destroy() {
    this.#destroyed.abort();
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  get #sounds() {
    return [...(this.#video.audioTracks ?? [])];
  }

  get #texts() {
    return [...this.#video.textTracks].filter(({ kind }) => ["subtitles", "captions", "forced"].includes(kind));
  }

  get audioTracks() {
    return this.#sounds.map(describe);
  }

  get audioTrack() {
    return this.#sounds.findIndex(({ enabled }) => enabled);
  }

  set audioTrack(index) {
    this.#sounds.forEach((track, at) => (track.enabled = at === index));
  }

  get subtitleTracks() {
    return this.#texts.map(describe);
  }

  get subtitleTrack() {
    return this.#texts.findIndex(({ mode }) => mode === "showing");
  }

  set subtitleTrack(index) {
    this.#texts.forEach((track, at) => (track.mode = at === index ? "showing" : "disabled"));
  }
}
