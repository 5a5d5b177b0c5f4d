// Keeps the tablet's bookmark of the title that plays, and the passenger's languages.

import { deleteBookmark, getHistory, getLanguages, putBookmark, putLanguages } from "./api.js";

// A film counts as seen once only its credits can be left.
const seenAt = 0.97;

export class Bookmark {
  #name;
  // The titles that had a bookmark when this one began.
  #unfinished;
  // The next episode, once this has given it a bookmark.
  #offered;
  #savedPlace;
  #savedLanguages;
  #saving;
  // The ID of the history in which the passenger began. Once that is cleared, the tablet takes no more of it.
  history;
  // The next episode's name.
  next;

  constructor(name, history) {
    this.#name = name;
    this.history = history;
  }

  // A title with no bookmark begins in the languages of the last one.
  async findPlace() {
    const { id, bookmarks } = await getHistory();
    this.history ??= id;
    this.#unfinished = bookmarks.map(({ title }) => title);
    const own = bookmarks.find(({ title }) => title === this.#name);
    return own?.place ?? { ...(await getLanguages()), seconds: 0 };
  }

  save(place, filmSeconds) {
    this.#saveLanguages(place);
    const state = JSON.stringify([place, this.next]);
    if (state === this.#savedPlace) return;
    this.#savedPlace = state;
    const seen = place.seconds >= seenAt * filmSeconds;
    this.#offer(seen ? this.next : undefined, place);
    this.#saving = seen ? deleteBookmark(this.history, this.#name) : putBookmark(this.history, this.#name, place);
  }

  // The promise is kept once the last place is saved.
  get saved() {
    return this.#saving;
  }

  #saveLanguages({ sound, subtitles }) {
    const languages = JSON.stringify([sound, subtitles]);
    if (languages !== this.#savedLanguages) putLanguages(this.history, { sound, subtitles });
    this.#savedLanguages = languages;
  }

  #offer(episode, place) {
    if (episode === this.#offered || this.#unfinished.includes(episode)) return;
    if (this.#offered) deleteBookmark(this.history, this.#offered);
    this.#offered = episode;
    if (episode) putBookmark(this.history, episode, { ...place, seconds: 0 });
  }
}
