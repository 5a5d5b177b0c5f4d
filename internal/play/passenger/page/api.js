// The tablet's HTTP API.

import { flush, post } from "./outbox.js";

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
const askAfterChanges = (path) => flush().then(() => ask(path, json));
export const getTitles = () => ask("titles", json);
export const getCard = (address) => ask(address, json);
export const getBookmarks = () => askAfterChanges("bookmarks");
export const getLanguages = () => askAfterChanges("languages");

// Gives the address of a playlist that stays on one version of the title, and the view for putProgress.
export const beginView = (name) =>
  ask(`titles/${encodeURIComponent(name)}/index.m3u8?reports=1`, ({ url }) => ({
    playlist: url,
    view: { path: url.slice(new URL(".", location).href.length).split("/", 2).join("/"), title: name, counted: 0 },
  }));

const bookmarkPath = (name) => `bookmarks/${encodeURIComponent(name)}`;
export const putBookmark = (name, { ...place }) => post("PUT", bookmarkPath(name), () => place);
export const deleteBookmark = (name) => post("DELETE", bookmarkPath(name));
export const deleteBookmarks = () => post("DELETE", "bookmarks");
export const putLanguages = (languages) => post("PUT", "languages", () => languages);

// With the title and what has been counted, the time counts even if the tablet has lost the view.
export function putProgress(view, progress) {
  const value = () => ({ ...progress, title: view.title, counted: view.counted });
  return post("PUT", view.path, value, () => (view.counted = progress.shown));
}
