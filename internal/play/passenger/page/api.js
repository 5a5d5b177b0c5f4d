// The tablet's HTTP API.

import { flush, post } from "./outbox.js";
import { abilities } from "./screen.js";

// The tablet answers within 7.5 s. This ends a wait for one that hangs.
const patience = 12_000;

// A Failure's cause is a key of words.js's messages.
export class Failure extends Error {
  constructor(cause) {
    super(cause, { cause });
  }
}

async function ask(path, read, options) {
  try {
    const answer = await fetch(path, { signal: AbortSignal.timeout(patience), ...options });
    if (answer.ok) return await read(answer);
    throw new Failure(answer.headers.get("Roadside-Cause") ?? (answer.status === 404 ? "gone" : "connection"));
  } catch (error) {
    throw error instanceof Failure ? error : new Failure("connection"); // The tablet may be restarting.
  }
}

const json = (answer) => answer.json();
// What the tablet has yet to be told goes first, so that an answer is no older than what the passenger did.
const askAfterChanges = (path, read) => flush().then(() => ask(path, read));
const tagOf = (answer) => answer.headers.get("ETag");
export const getTitles = () => ask("titles", async (answer) => ({ ...(await answer.json()), tag: tagOf(answer) }));
// This is the tag of the list that the tablet has in hand. The origin is not asked.
export const getListTag = () => ask("titles", tagOf, { method: "HEAD" });
export const getCard = (address) => ask(address, json);
export const getLanguages = () => askAfterChanges("languages", json);

export const getSeat = () => askAfterChanges("seat", json);
export const putAgeLimit = (limit) => post("PUT", "seat", () => ({ age_limit: limit }));
export const deleteSeat = () => post("DELETE", "seat");

// The IDs of the history that was last read, and of the one that the passenger has last cleared.
let lastHistory;
let clearedHistory;
const readHistory = async () =>
  askAfterChanges(`bookmarks?${await abilities()}`, async (answer) => ({ id: answer.headers.get("Roadside-History"), bookmarks: await answer.json() }));

export async function getHistory() {
  let history = await readHistory();
  if (history.id === clearedHistory) history = await readHistory(); // A tablet that has just come back may answer before it clears.
  lastHistory = history.id;
  return history;
}

// It names the history, so that a repeat can't clear the next one.
export function deleteBookmarks() {
  clearedHistory = lastHistory;
  return post("DELETE", inHistory(clearedHistory ?? "", "bookmarks"));
}

// Gives the address of a playlist that stays on one version of the title, and the view for putProgress.
export const beginView = async (name) =>
  ask(`titles/${encodeURIComponent(name)}/index.m3u8?reports=1&${await abilities()}`, ({ url }) => ({
    playlist: url,
    view: { path: url.slice(new URL(".", location).href.length).split("/", 2).join("/"), title: name, counted: 0 },
  }));

// Names the title whose details are open, or none, so that the tablet can fetch its start. They go in turn, and one that fails costs only that.
let noted = Promise.resolve();
export function noteOpen(name) {
  const send = async () => (name ? ask(`ahead/${encodeURIComponent(name)}?${await abilities()}`, tagOf, { method: "PUT" }) : ask("ahead", tagOf, { method: "DELETE" }));
  noted = noted.then(send).catch(() => {});
}

const inHistory = (history, path) => `${path}?${new URLSearchParams({ history })}`;
const bookmarkPath = (history, name) => inHistory(history, `bookmarks/${encodeURIComponent(name)}`);
export const putBookmark = (history, name, { ...place }) => post("PUT", bookmarkPath(history, name), () => place);
export const deleteBookmark = (history, name) => post("DELETE", bookmarkPath(history, name));
export const putLanguages = (history, languages) => post("PUT", inHistory(history, "languages"), () => languages);

// With the title and what has been counted, the time counts even if the tablet has lost the view.
export function putProgress(view, progress) {
  const value = () => ({ ...progress, title: view.title, counted: view.counted });
  return post("PUT", view.path, value, () => (view.counted = progress.shown));
}
