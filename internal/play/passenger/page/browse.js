// The screen on which a passenger finds a title.

import { playLink, showAbout, updateAbout } from "./about.js";
import { deleteBookmarks, getHistory, getListTag, getTitles } from "./api.js";
import { fetchCards, posterOf, whenInSight } from "./cards.js";
import { Catalogue } from "./catalogue.js";
import { $, element, say } from "./dom.js";
import { showSeat } from "./seat.js";
import { facts, films, filmsFound, messages, timeLeft } from "./words.js";

// Cards are made a few screens at a time, as the passenger scrolls, so the catalogue's size doesn't matter.
const cardsAtOnce = 60;
// In milliseconds. Asking costs the origin one look-up, and a screen may be left on all day.
const refreshEvery = 15 * 60_000;
const retryEvery = 3000;
// The bookmarks may be cleared, or the age limit lowered, at any moment. Asking about that costs only the tablet.
const tabletEvery = 1000;
// One miss may be a roam, or a new list on its way.
const missesToTell = 3;

const grid = $("#all .grid");
let catalogue;
let listed; // the list as it came, to tell whether it has changed
let listTag;
// Every title that has been listed, by name, so that an episode keeps its place in its series.
const everListed = new Map();
let order = "popular";
let found = [];
let timer;
let unfinished; // as shown, to tell whether they have changed
let tabletTimer;
let misses = 0;

function card(title, watched) {
  const caption = watched === undefined ? facts(title) : timeLeft(title.seconds - watched);
  const link = element("a", { className: "card", href: playLink(title.episodes?.[0] ?? title), draggable: false });
  link.append(element("b", { dir: "auto" }, title.name), element("small", {}, caption));
  const hash = [...title.name].reduce((sum, letter) => Math.imul(sum ^ letter.codePointAt(0), 16777619) >>> 0, 2166136261);
  link.style.setProperty("--hue", hash % 360);
  link.style.setProperty("--x", `${15 + ((hash >>> 12) % 75)}%`);
  if (watched !== undefined) {
    link.append(element("span", { className: "watched" }));
    link.style.setProperty("--part", `${(100 * watched) / title.seconds}%`);
  }
  if (title.card) whenInSight(link, title.card, (card) => link.prepend(...posterOf(card)));
  if (watched === undefined && (title.card || title.episodes)) {
    link.addEventListener("click", (event) => {
      event.preventDefault();
      showAbout(title);
    });
  }
  return link;
}

const nearEnd = new IntersectionObserver((ends) => ends.at(-1).isIntersecting && addCards(), { rootMargin: "100%" });

function addCards() {
  const shown = grid.childElementCount;
  grid.append(...found.slice(shown, shown + cardsAtOnce).map((title) => card(title)));
  nearEnd.disconnect(); // Observing anew reports an end that is still in sight.
  if (grid.childElementCount < found.length) nearEnd.observe($("#more"));
}

function showTitles() {
  if (!catalogue) return;
  const query = $("#search").value.trim();
  found = catalogue.find(query, order);
  grid.replaceChildren();
  addCards();
  const none = found.length === 0;
  $("#count").textContent = none ? "" : (query ? filmsFound : films)(found.length);
  $("#orders").hidden = found.length < 2;
  say($("#empty"), none && (query ? messages.noMatch : messages.noFilms));
  showOrHideUnfinished();
}

function showOrHideUnfinished() {
  $("#unfinished").hidden = $("#search").value.trim() !== "" || !$("#unfinished .card");
}

async function showUnfinished() {
  const { bookmarks } = await getHistory().catch(() => ({ bookmarks: [] }));
  const playable = bookmarks.filter(({ title }) => catalogue?.get(title));
  const text = JSON.stringify(playable.map(({ title, place }) => [catalogue.get(title), place.seconds]));
  if (text === unfinished) return;
  unfinished = text;
  $("#unfinished .row").replaceChildren(...playable.map(({ title, place }) => card(catalogue.get(title), place.seconds)));
  showOrHideUnfinished();
}

// Gives whether the list is now the origin's current one.
async function refreshTitles() {
  try {
    const { current, titles, tag } = await getTitles();
    listTag = tag;
    const text = JSON.stringify(titles);
    if (text !== listed) {
      listed = text;
      catalogue = new Catalogue(titles);
      for (const title of titles) everListed.set(title.name, title);
      updateAbout(catalogue);
      grid.classList.toggle("posters", titles.some((title) => title.card));
      showTitles();
      await showUnfinished();
    }
    return current;
  } catch (failure) {
    if (!catalogue) say($("#empty"), failure.cause === "tablet" ? messages.tablet : messages.noList);
    return false;
  }
}

async function keepFresh() {
  const current = await refreshTitles();
  misses = current ? 0 : misses + 1;
  $("#offline").hidden = misses < missesToTell || !catalogue;
  clearTimeout(timer);
  if (!$("#browse").inert) timer = setTimeout(keepFresh, current && listed !== "[]" ? refreshEvery : retryEvery);
}

async function followTablet() {
  await Promise.all([showUnfinished(), showSeat()]);
  const tag = await getListTag().catch(() => listTag);
  if (catalogue && tag !== listTag) await refreshTitles();
  clearTimeout(tabletTimer);
  if (!$("#browse").inert) tabletTimer = setTimeout(followTablet, tabletEvery);
}

export function showBrowse() {
  $("#browse").inert = false;
  followTablet();
  fetchCards();
  keepFresh();
}

// Gives the name of the episode after a title, if there is one. To be sure of that costs a look-up.
export async function nextEpisode(name, { sure }) {
  if (sure ? everListed.get(name)?.series : !catalogue) await refreshTitles();
  const title = everListed.get(name);
  return title && catalogue.episodeAfter(title)?.name;
}

// The screen stays under the player, so a passenger comes back to the same place in it.
export function hideBrowse() {
  $("#browse").inert = true;
  clearTimeout(timer);
  clearTimeout(tabletTimer);
}

$("#search").addEventListener("input", () => {
  showTitles();
  scrollTo(0, 0);
});
$("#search").addEventListener("keydown", ({ key, target }) => key === "Enter" && target.blur()); // This puts the keyboard away.
$("#forget").addEventListener("click", () => deleteBookmarks().then(showUnfinished));
for (const button of $("#orders").children) {
  button.addEventListener("click", () => {
    order = button.dataset.order;
    for (const other of $("#orders").children) other.ariaPressed = other === button;
    showTitles();
  });
}
