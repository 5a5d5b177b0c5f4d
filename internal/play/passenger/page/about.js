// The sheet with a title's poster and synopsis, or a series' and its episodes.

import { noteOpen } from "./api.js";
import { posterOf, whenInSight } from "./cards.js";
import { $, element } from "./dom.js";
import { tr } from "./language.js";
import { facts, position } from "./words.js";

export const playLink = (title) => `#${new URLSearchParams({ play: title.name })}`;

function withCard(part, title, show) {
  if (title.card) whenInSight(part, title.card, show);
  return part;
}

function episodeRow(episode) {
  const synopsis = element("p", { dir: "auto" });
  const caption = [position(episode), facts(episode)].filter(Boolean).join(" · ");
  const row = element("a", { className: "episode", href: playLink(episode) }, element("b", { dir: "auto" }, episode.name), element("small", {}, caption), synopsis);
  return withCard(row, episode, (card) => (synopsis.textContent = card.synopsis ?? ""));
}

let shown;

export function showAbout(title) {
  shown = title;
  noteOpen((title.episodes?.[0] ?? title).name);
  const [poster, synopsis] = [element("div", { className: "poster" }), element("p", { dir: "auto" })];
  const ways = title.episodes?.map(episodeRow) ?? [element("a", { className: "play", href: playLink(title) }, tr("Play")), synopsis];
  const text = element("div", { className: "text" }, element("h2", { dir: "auto" }, title.name), element("small", {}, facts(title)), ...ways);
  withCard(text, title, (card) => {
    poster.append(...posterOf(card));
    synopsis.textContent = card.synopsis ?? "";
  });
  $("#about > div").replaceChildren(poster, text);
  if ($("#about").open) return;
  if (!history.state?.about) history.pushState({ about: true }, "");
  $("#about").showModal();
}

// An open sheet shows only what the list does.
export function updateAbout(catalogue) {
  if (!$("#about").open) return;
  const listed = catalogue.again(shown);
  if (!listed) $("#about").close();
  else if (JSON.stringify(listed) !== JSON.stringify(shown)) showAbout(listed);
}

$("#close").addEventListener("click", () => $("#about").close());
$("#about").addEventListener("close", () => $("#about").open || noteOpen());
addEventListener("hashchange", () => $("#about").close());

// An open sheet has an entry in the browser's history, so that Back closes it. A film takes that entry's place.
addEventListener("popstate", () => history.state?.about || $("#about").close());
$("#about").addEventListener("close", () => history.state?.about && !$("#about").open && history.back());
$("#about").addEventListener("click", (event) => {
  const link = event.target.closest("a");
  if (!link) return;
  event.preventDefault();
  location.replace(link.href);
});
