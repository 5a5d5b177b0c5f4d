// The tablet's HTTP API.

import { moveToKeyedSeat, randomId } from "./key.js";
import { flush, hasOpenWish, post, withdrawAllWishes } from "./outbox.js";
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
const askAfterChanges = (path, read) => flush().then(() => askAfterWishes(path, read));

// Nothing is read or begun under an age limit, or in a seat, that the passenger has given up.
async function askAfterWishes(path, read) {
  if (hasOpenWish()) throw new Failure("connection");
  return ask(path, read);
}

const tagOf = (answer) => answer.headers.get("ETag");
export const getTitles = () => ask("titles", async (answer) => ({ ...(await answer.json()), tag: tagOf(answer) }));
// This is the tag of the list that the tablet has in hand. The origin is not asked.
export const getListTag = () => ask("titles", tagOf, { method: "HEAD" });
export const getCard = (address) => ask(address, json);
export const getLanguages = () => askAfterChanges("languages", json);

const readSeat = async (answer) => ({ ...(await answer.json()), stay: answer.headers.get("Roadside-Stay"), isNew: answer.headers.has("Roadside-New-Key") });

// It gives only a seat that the next request will have too.
export async function getSeat() {
  if (hasOpenWish()) await flush();
  let seat = await askAfterWishes("seat", readSeat);
  if (seat.isNew) seat = await askAfterWishes("seat", readSeat);
  if (!seat.isNew) return seat;
  moveToKeyedSeat();
  throw new Failure("connection");
}

export const putAgeLimit = (limit) => post("PUT", "seat", { value: () => ({ age_limit: limit }), isWish: true });

// It has an ID, so that a repeat can't forget the next passenger.
export function deleteSeat() {
  withdrawAllWishes();
  return post("DELETE", `seat?request=${randomId()}`, { isWish: true });
}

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
  return post("DELETE", inHistory(clearedHistory ?? "", "bookmarks"), { isWish: true });
}

// Gives the address of a playlist that stays on one version of the title, and the view for putProgress.
export const beginView = async (name) =>
  askAfterWishes(`titles/${encodeURIComponent(name)}/index.m3u8?reports=1&${await abilities()}`, ({ url }) => ({
    playlist: url,
    view: { path: url.slice(new URL(".", location).href.length).split("/", 2).join("/"), title: name, counted: 0 },
  }));

// A view that the tablet doesn't vouch for counts as ended.
export const hasEnded = (playlist) => fetch(playlist, { method: "HEAD", signal: AbortSignal.timeout(patience) }).then(({ status }) => status !== 200, () => true);

// Names the title whose details are open, or none, so that the tablet can fetch its start. They go in turn, and one that fails costs only that.
let noted = Promise.resolve();
export function noteOpen(name) {
  const send = async () => (name ? ask(`ahead/${encodeURIComponent(name)}?${await abilities()}`, tagOf, { method: "PUT" }) : ask("ahead", tagOf, { method: "DELETE" }));
  noted = noted.then(send).catch(() => {});
}

const inHistory = (history, path) => `${path}?${new URLSearchParams({ history })}`;
const bookmarkPath = (history, name) => inHistory(history, `bookmarks/${encodeURIComponent(name)}`);
export const putBookmark = (history, name, { ...place }) => post("PUT", bookmarkPath(history, name), { value: () => place });
export const deleteBookmark = (history, name) => post("DELETE", bookmarkPath(history, name));
export const putLanguages = (history, languages) => post("PUT", inHistory(history, "languages"), { value: () => languages });

// With the title and what has been counted, the time counts even if the tablet has lost the view.
export function putProgress(view, progress) {
  const value = () => ({ ...progress, title: view.title, counted: view.counted });
  return post("PUT", view.path, { value, taken: () => (view.counted = progress.shown) });
}
