// Building elements and formatting figures. Text always enters the page as text nodes.
"use strict";

const byId = (id) => document.getElementById(id);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}

// figure is a large value above its meaning, for a .figures row.
function figure(value, meaning, tone = "") {
  return element("div", { className: "card" }, element("b", { className: tone }, value), element("span", {}, meaning));
}

const count = (n) => n.toLocaleString("en");
const noun = (n, one) => (n === 1 ? one : `${one}s`);
const counted = (n, one) => `${count(n)} ${noun(n, one)}`;
const percent = (share) => (100 * share).toFixed(share < 0.1 ? 2 : 1) + "%";

function bytes(n) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const unit = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${Number((n / 1000 ** unit).toPrecision(3))} ${units[unit]}`;
}

function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
