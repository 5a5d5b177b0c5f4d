// The tablet's HTTP API.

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
    throw new Failure(answer.status === 404 ? "gone" : (answer.headers.get("Roadside-Cause") ?? "connection"));
  } catch (error) {
    throw error instanceof Failure ? error : new Failure("connection"); // The tablet may be restarting.
  }
}

const json = (answer) => answer.json();
export const getTitles = () => ask("titles", json);
export const getBookmarks = () => ask("bookmarks", json);

// Gives the address of a playlist that stays on one version of the title.
export const beginView = (name) => ask(`titles/${encodeURIComponent(name)}/index.m3u8`, (answer) => answer.url);

// A bookmark that is lost is made good by the next, and is no reason to disturb a passenger.
const changeBookmarks = (path, options) => ask(path, () => {}, { keepalive: true, ...options }).catch(() => {});
const bookmarkPath = (name) => `bookmarks/${encodeURIComponent(name)}`;
export const putBookmark = (name, place) => changeBookmarks(bookmarkPath(name), { method: "PUT", body: JSON.stringify(place) });
export const deleteBookmark = (name) => changeBookmarks(bookmarkPath(name), { method: "DELETE" });
export const deleteBookmarks = () => changeBookmarks("bookmarks", { method: "DELETE" });
