// Adds up the film that a video element shows.
export class Stopwatch {
  #video;
  #seconds = 0;
  // The place and the time of the last reading, while the film has only played on since.
  #last;
  // How much of the film had been shown at least once, at the last reading.
  #covered;

  constructor(video) {
    this.#video = video;
    this.#covered = lengthOf(video.played);
  }

  // Gives the seconds so far. Call it at each timeupdate, and before a seek.
  read() {
    // The browser's own account has what was shown before a first reading, but nothing that is shown again.
    const covered = lengthOf(this.#video.played);
    this.#seconds += Math.max(this.#playedOn(), covered - this.#covered);
    this.#covered = covered;
    return this.#seconds;
  }

  // Call it at each seek. The film plays on from where that leads.
  leap() {
    this.#last = undefined;
    this.#playedOn();
  }

  // Gives the seconds by which the film has played on since the last reading.
  #playedOn() {
    const { currentTime, seeking, readyState, playbackRate } = this.#video;
    const last = this.#last;
    const loaded = readyState !== HTMLMediaElement.HAVE_NOTHING;
    this.#last = loaded ? { place: currentTime, time: performance.now() / 1000 } : undefined;
    if (!loaded || seeking || !last) return 0;
    const moved = currentTime - last.place;
    // A seek that has not been announced yet moves further than the time allows.
    const slack = 0.5;
    return moved > 0 && moved <= (this.#last.time - last.time) * playbackRate + slack ? moved : 0;
  }
}

function lengthOf(ranges) {
  return [...Array(ranges.length).keys()].reduce((sum, i) => sum + ranges.end(i) - ranges.start(i), 0);
}
