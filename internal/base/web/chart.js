// A chart of copies by chunk position. Both axes are logarithmic, since both span decades.
"use strict";

// copiesChart takes series of {name, copies}, where copies has an entry for each chunk.
function copiesChart(series, width, height) {
  const colours = ["#1f6fb5", "#e07b24", "#1a7f4b", "#8a4fbf", "#626d7c"];
  const left = 42, bottom = 32, pad = 8;
  const svg = (tag, attributes, ...children) => {
    const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
    made.append(...children);
    return made;
  };
  const longest = Math.max(2, ...series.map((s) => s.copies.length));
  const most = series.flatMap((s) => s.copies).reduce((a, b) => Math.max(a, b), 1);
  const x = (chunk) => left + (width - left - 2 * pad) * Math.log(chunk) / Math.log(longest);
  const y = (copies) => height - bottom - (height - bottom - pad) * Math.log1p(copies) / Math.log1p(most);
  const ticks = (limit) => [1, 3, 10, 30, 100, 300, 1e3, 3e3, 1e4, 3e4, 1e5].filter((tick) => tick <= limit);

  const chart = svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Copies by chunk position" },
    ...[0, ...ticks(most)].flatMap((copies) => [
      svg("line", { x1: left, x2: width - pad, y1: y(copies), y2: y(copies) }),
      svg("text", { x: left - 5, y: y(copies) + 4, "text-anchor": "end" }, count(copies))]),
    ...ticks(longest).map((chunk) => svg("text", { x: x(chunk), y: height - bottom + 14, "text-anchor": "middle" }, count(chunk))),
    svg("text", { x: (left + width) / 2, y: height - 3, "text-anchor": "middle" }, "copies, by chunk position"),
    ...series.map((s, i) => svg("polyline", {
      stroke: colours[i % colours.length],
      points: s.copies.map((copies, chunk) => `${x(chunk + 1).toFixed(1)},${y(copies).toFixed(1)}`).join(" "),
    })));
  const key = series.map((s, i) => {
    const name = element("span", {}, `\u2014 ${s.name}`);
    name.style.color = colours[i % colours.length];
    return name;
  });
  return element("div", {}, chart, element("div", { className: "key" }, ...key));
}
