// The language of the page's own words: the one that the address names, or else the tablet's first.

import { $, element } from "./dom.js";

const given = await fetch("translations").then((answer) => answer.json()).catch(() => []);
const translations = [given].flat().filter((translation) => translation?.words);
if (!translations.some(({ language }) => language === "en")) translations.push({ language: "en", words: {} });
const asked = new URLSearchParams(location.search).get("language");
// Once a passenger has chosen one, this is what the address had named.
const usual = new URLSearchParams(location.search).get("usual");
const chosen = translations.find(({ language }) => language === asked) ?? translations[0];

export const language = chosen.language;

// Every text that is passed to this must be in english.json.
export const tr = (english, values = {}) => (chosen.words[english] || english).replace(/\{(\w+)\}/g, (_, name) => values[name].toLocaleString(language));

// Names a language in itself, so that a visitor finds their own.
export function ownName(tag) {
  try {
    const name = new Intl.DisplayNames([tag, "en"], { type: "language", fallback: "none" }).of(tag);
    return name && name[0].toLocaleUpperCase(tag) + name.slice(1);
  } catch {
    return undefined; // The playlist has no language, or a malformed one.
  }
}

function translateDocument() {
  document.documentElement.lang = language;
  const locale = new Intl.Locale(language);
  $("#browse").dir = $("#about").dir = (locale.getTextInfo?.() ?? locale.textInfo)?.direction ?? "ltr";
  for (const texts = document.createTreeWalker(document, NodeFilter.SHOW_TEXT); texts.nextNode(); ) {
    texts.currentNode.data = tr(texts.currentNode.data);
  }
  for (const name of ["aria-label", "placeholder", "title"]) {
    for (const part of document.querySelectorAll(`[${name}]`)) part.setAttribute(name, tr(part.getAttribute(name)));
  }
}

function offerLanguages() {
  const options = translations.map(({ language: tag }) => element("option", { value: tag, selected: tag === language }, ownName(tag) ?? tag));
  $("#language").append(...options);
  $("#language").hidden = options.length < 2;
  $("#language").addEventListener("change", ({ target }) => reopenWith({ language: target.value, usual: usual ?? asked ?? "" }));
}

// It leaves no step for Back.
const reopenWith = (query) => location.replace(`?${new URLSearchParams(query)}`);

// Undoes a passenger's choice.
export function restoreLanguage() {
  if (usual !== null) reopenWith(usual ? { language: usual } : {});
}

translateDocument();
offerLanguages();
