// Adds up the film that a video element shows.
export class Stopwatch {
  #video;
  #seconds = 0;
  // The place and the time of the last reading, while the film has only played on since.
  #last;

  constructor(video) {
    this.#video = video;
  }

  // Gives the seconds so far. Call it at each timeupdate.
  read() {
    const { currentTime, seeking, readyState, playbackRate } = this.#video;
    const now = { place: currentTime, time: performance.now() / 1000 };
    if (seeking || readyState === HTMLMediaElement.HAVE_NOTHING) {
      this.#last = undefined;
      return this.#seconds;
    }
    const moved = now.place - (this.#last?.place ?? now.place);
    // A seek that has not been announced yet moves further than the time allows.
    const slack = 0.5;
    if (moved > 0 && moved <= (now.time - this.#last.time) * playbackRate + slack) this.#seconds += moved;
    this.#last = now;
    return this.#seconds;
  }

  // Call it at each seek.
  leap() {
    this.#last = undefined;
  }
}
