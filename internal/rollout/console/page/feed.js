// Reading the operator's API over and over.
"use strict";

async function get(path) {
  const answer = await fetch(`../v1/${path}`, { signal: AbortSignal.timeout(30000) });
  if (answer.ok) return answer.json();
  const message = (await answer.json().catch(() => ({}))).error ?? `status ${answer.status}`;
  throw Object.assign(new Error(message), { status: answer.status });
}

// A Feed passes what read gives to use, at intervals, while the page is in view.
class Feed {
  static #retryMs = 1000;
  // failure says why the last reading failed, or that this one has taken over patienceMs.
  failure = null;
  #options;
  #wanted = false;
  #wake = () => {};

  constructor(options) { this.#options = { patienceMs: 30000, ...options }; }

  // refresh reads now, or as soon as the reading under way has ended.
  refresh() {
    this.#wanted = true;
    this.#wake();
  }

  // start calls changed after each reading, and when one becomes overdue.
  async start(changed) {
    document.addEventListener("visibilitychange", () => this.refresh());
    for (;;) {
      this.#wanted = false;
      if (!document.hidden) await this.#read(changed);
      if (!this.#wanted) await this.#rest(this.failure ? Feed.#retryMs : this.#options.everyMs);
    }
  }

  async #read(changed) {
    const { read, use, patienceMs } = this.#options;
    const overdue = setTimeout(() => { this.failure ??= "the origin does not answer"; changed(); }, patienceMs);
    try {
      use(await read());
      this.failure = null;
    } catch (error) {
      this.failure = error.message;
    }
    clearTimeout(overdue);
    changed();
  }

  #rest(ms) {
    return new Promise((resolve) => {
      this.#wake = resolve;
      setTimeout(resolve, ms);
    });
  }
}
