// A map of roads and access points that pans and zooms, with no tiles.
//
// Drawing a whole city takes longer than a frame. So during a gesture the finished picture is only
// moved and scaled, and it is drawn again when the gesture rests.
"use strict";

// A scale sorts values into coloured classes. Later classes are drawn on top.
function limitScale(limits, labels, noValue, colours) {
  return {
    classes: [{ label: noValue, colour: "#b9c0ca" }, ...labels.map((label, i) => ({ label, colour: colours[i] }))],
    classOf: (value) => (value === null ? 0 : 1 + limits.filter((limit) => value >= limit).length),
  };
}

function shareScale(limits, noValue, colours = ["#2c7fb8", "#8fc3a6", "#f2c14e", "#ec8436", "#b3202c"]) {
  return limitScale(limits, [...limits.map((limit) => `under ${100 * limit}%`), `${100 * limits.at(-1)}% or more`], noValue, colours);
}

// mainRange gives the least and the most of some degrees, up to the first wide gap on either side of their middle,
// so that one wild position doesn't shrink the city to a dot.
function mainRange(degrees) {
  const widestGap = 0.5, sorted = Float64Array.from(degrees).sort();
  let low = sorted.length >> 1, high = low;
  while (sorted[low] - sorted[low - 1] < widestGap) low--;
  while (sorted[high + 1] - sorted[high] < widestGap) high++;
  return [sorted[low], sorted[high]];
}

class CityMap {
  static #restMs = 150;
  static #pickPixels = 12;
  static #mostInTip = 3;

  #box; #legend; #tip;
  #roadLayer = element("canvas");
  #siteLayer = element("canvas");
  #segments = []; // [lon, lat, lon, lat]
  #sites = []; // {lon, lat}
  #classes = []; #classOfSite = []; #describe;
  #view = null; // pixel = (x + lon * scale * squeeze, y - lat * scale)
  #drawn = null; // the view that the layers show
  #pointed = null; // the pixel that the tip is about
  #focused = -1; // the site that it is about alone, whatever shares its dot
  #roadsStale = true; #moved = false; #timer = 0;

  // In a page that scrolls, the wheel and a finger moving up or down are left to the page.
  constructor(box, { inScrollingPage = false } = {}) {
    this.#box = box;
    this.#legend = element("div", { className: "legend" });
    this.#tip = element("div", { className: "tip", hidden: true });
    const centre = () => [box.clientWidth / 2, box.clientHeight / 2];
    const button = (text, title, onclick) => element("button", { title, ariaLabel: title, onclick }, text);
    box.append(this.#roadLayer, this.#siteLayer, this.#legend, this.#tip, element("div", { className: "zoom" },
      button("+", "Zoom in", () => this.#zoom(2, ...centre())),
      button("\u2212", "Zoom out", () => this.#zoom(0.5, ...centre())),
      button("\u2302", "Show all", () => { this.#moved = false; this.#draw(); })));
    if (inScrollingPage) box.style.touchAction = "pan-y";
    box.addEventListener("wheel", (event) => {
      if (inScrollingPage && !event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      this.#zoom(Math.exp(-event.deltaY / 400), ...this.#pointer(event));
    }, { passive: false });
    box.addEventListener("pointermove", (event) => {
      if (event.buttons) this.#move(1, event.movementX, event.movementY);
      else this.#point(this.#pointer(event));
    });
    // A finger has no hover, so its tip comes with a tap and stays.
    box.addEventListener("click", (event) => this.#point(event.target.closest("button") ? null : this.#pointer(event)));
    box.addEventListener("pointerleave", (event) => { if (event.pointerType === "mouse") this.#point(null); });
    let middle = centre();
    new ResizeObserver(() => { // What was in the middle stays there, as when a tablet is turned.
      const [x, y] = middle;
      middle = centre();
      if (this.#view) this.#view = { ...this.#view, x: this.#view.x + middle[0] - x, y: this.#view.y + middle[1] - y };
      this.#roadsStale = true;
      this.#draw();
    }).observe(box);
  }

  setRoads(segments) {
    this.#segments = segments;
    this.#roadsStale = true;
    this.#draw();
  }

  // show colours the sites by a scale. value and describe take a site's index.
  show(sites, scale, value, describe) {
    const moved = sites.indexOf(this.#sites[this.#focused]);
    if (moved >= 0) this.#focused = moved;
    this.#sites = sites;
    this.#classes = scale.classes;
    this.#classOfSite = sites.map((_, i) => scale.classOf(value(i)));
    this.#describe = describe;
    const tally = scale.classes.map(() => 0);
    for (const found of this.#classOfSite) tally[found]++;
    this.#legend.replaceChildren(...scale.classes.map(({ label, colour }, i) => {
      const swatch = element("i");
      swatch.style.background = colour;
      return element("span", {}, swatch, `${label} (${count(tally[i])})`);
    }));
    if (!this.#timer) this.#draw();
    this.#point(this.#pointed, this.#focused);
  }

  // focus brings a site to the middle, near enough to tell it from its neighbours, and shows its tip. With no such site it shows none.
  focus(i) {
    const site = this.#sites[i], streetScale = 12000;
    if (!site || !this.#view) return this.#point(null);
    const middle = [this.#box.clientWidth / 2, this.#box.clientHeight / 2], factor = Math.max(streetScale / this.#view.scale, 1);
    const { scale, squeeze } = this.#view, grown = scale * factor;
    this.#view = { squeeze, scale: grown, x: middle[0] - site.lon * grown * squeeze, y: middle[1] + site.lat * grown };
    this.#moved = true;
    this.#draw();
    this.#point(middle, i);
    this.#box.scrollIntoView({ block: "nearest" });
  }

  #pointer(event) {
    const corner = this.#box.getBoundingClientRect();
    return [event.clientX - corner.left, event.clientY - corner.top];
  }

  #zoom(factor, x, y) { this.#move(factor, x - x * factor, y - y * factor); }

  // move scales every pixel position by factor, then shifts it.
  #move(factor, dx, dy) {
    const old = this.#view;
    if (!old || old.scale * factor < 10 || old.scale * factor > 1e6) return;
    const view = this.#view = { ...old, scale: old.scale * factor, x: old.x * factor + dx, y: old.y * factor + dy };
    const grown = view.scale / this.#drawn.scale;
    this.#transform(`translate(${view.x - this.#drawn.x * grown}px, ${view.y - this.#drawn.y * grown}px) scale(${grown})`);
    this.#moved = true;
    this.#point(null);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => { this.#timer = 0; this.#draw(); }, CityMap.#restMs);
  }

  #transform(css) { this.#roadLayer.style.transform = this.#siteLayer.style.transform = css; }

  #fit() {
    const [west, east] = mainRange(this.#sites.map((site) => site.lon));
    const [south, north] = mainRange(this.#sites.map((site) => site.lat));
    const { clientWidth: width, clientHeight: height } = this.#box;
    const squeeze = Math.cos((south + north) / 2 * Math.PI / 180), margin = 0.002;
    const scale = 0.88 * Math.min(width / squeeze / (east - west + margin), height / (north - south + margin));
    return { scale, squeeze, x: width / 2 - (west + east) / 2 * scale * squeeze, y: height * 0.48 + (south + north) / 2 * scale };
  }

  #x(lon) { return this.#view.x + lon * this.#view.scale * this.#view.squeeze; }
  #y(lat) { return this.#view.y - lat * this.#view.scale; }

  #draw() {
    if (!this.#sites.length || !this.#box.clientWidth) return;
    if (!this.#moved) this.#view = this.#fit();
    if (this.#roadsStale || JSON.stringify(this.#view) !== JSON.stringify(this.#drawn)) this.#drawRoads();
    this.#drawSites();
    this.#drawn = this.#view;
    this.#roadsStale = false;
    this.#transform("");
  }

  #clear(layer) {
    layer.width = this.#box.clientWidth * devicePixelRatio;
    layer.height = this.#box.clientHeight * devicePixelRatio;
    const pen = layer.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    return pen;
  }

  #drawRoads() {
    const pen = this.#clear(this.#roadLayer), { clientWidth: width, clientHeight: height } = this.#box;
    pen.strokeStyle = "#d5d9e0";
    pen.lineWidth = 1 / devicePixelRatio; // one device pixel is drawn many times faster than any wider line
    for (const [lon1, lat1, lon2, lat2] of this.#segments) {
      const x1 = this.#x(lon1), y1 = this.#y(lat1), x2 = this.#x(lon2), y2 = this.#y(lat2);
      if (Math.max(x1, x2) < 0 || Math.min(x1, x2) > width || Math.max(y1, y2) < 0 || Math.min(y1, y2) > height) continue;
      pen.moveTo(x1, y1);
      pen.lineTo(x2, y2);
    }
    pen.stroke();
  }

  #side() { return Math.min(12, Math.max(2.5, this.#view.scale * 0.0009)); } // of a dot: about 100 m

  #drawSites() {
    const pen = this.#clear(this.#siteLayer);
    const side = this.#side();
    this.#classes.forEach(({ colour }, wanted) => {
      pen.fillStyle = colour;
      this.#sites.forEach(({ lon, lat }, i) => {
        if (this.#classOfSite[i] === wanted) pen.fillRect(this.#x(lon) - side / 2, this.#y(lat) - side / 2, side, side);
      });
    });
  }

  // sitesAt gives the site nearest to a pixel and those that share its dot, with the one that is drawn on top first.
  #sitesAt(x, y) {
    const distanceTo = (i, x, y) => Math.abs(this.#x(this.#sites[i].lon) - x) + Math.abs(this.#y(this.#sites[i].lat) - y);
    const near = [...this.#sites.keys()].filter((i) => distanceTo(i, x, y) < CityMap.#pickPixels);
    if (!near.length) return [];
    const { lon, lat } = this.#sites[near.reduce((a, b) => (distanceTo(b, x, y) < distanceTo(a, x, y) ? b : a))];
    const sharing = near.filter((i) => distanceTo(i, this.#x(lon), this.#y(lat)) < this.#side() / 2);
    return sharing.sort((a, b) => this.#classOfSite[b] - this.#classOfSite[a]);
  }

  // point shows the tip for a pixel, or none for null.
  #point(pixel, focused = -1) {
    this.#pointed = pixel;
    this.#focused = focused;
    const found = pixel && this.#view ? this.#sitesAt(...pixel) : [];
    this.#tip.hidden = !found.length;
    if (!found.length) return;
    const texts = (found.includes(focused) ? [focused] : found.slice(0, CityMap.#mostInTip)).map((i) => this.#describe(i));
    if (found.length > texts.length) texts.push(`and ${count(found.length - texts.length)} more here`);
    this.#tip.textContent = texts.join("\n\n");
    const [x, y] = pixel;
    this.#tip.style.left = `${Math.max(0, Math.min(x + 14, this.#box.clientWidth - this.#tip.offsetWidth - 4))}px`;
    this.#tip.style.top = `${Math.max(0, Math.min(y + 14, this.#box.clientHeight - this.#tip.offsetHeight - 4))}px`;
  }
}
