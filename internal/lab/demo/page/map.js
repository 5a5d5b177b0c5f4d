// Draws the town, its vehicles, and each chunk beside the place that it came from.

const SIZE = 1000;
const MARGIN = 90;
const TAG = { width: 30, height: 24, perRow: 5 };
const CELLULAR_GROUP_S = 25; // about a block's drive, so that groups don't overlap

function add(parent, name, attributes = {}) {
  const element = parent.appendChild(document.createElementNS("http://www.w3.org/2000/svg", name));
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  return element;
}

// Gives a function from a longitude and latitude to a point, such that the places fill the map.
function projection(places) {
  const squeeze = Math.cos((places[0].Lat * Math.PI) / 180);
  const xs = places.map((p) => p.Lon * squeeze);
  const ys = places.map((p) => -p.Lat);
  const middle = (values) => (Math.min(...values) + Math.max(...values)) / 2;
  const span = (values) => Math.max(...values) - Math.min(...values);
  const scale = (SIZE - 2 * MARGIN) / Math.max(span(xs), span(ys));
  return (p) => [SIZE / 2 + (p.Lon * squeeze - middle(xs)) * scale, SIZE / 2 + (-p.Lat - middle(ys)) * scale];
}

const midTime = (contact) => (contact.Enter + contact.Leave) / 2;

export class TownMap {
  constructor(svg, town) {
    const project = projection(town.APs);
    const junctions = town.Nodes.map(project);
    this.trips = town.Trips;
    this.sites = town.APs.map(project);
    svg.setAttribute("viewBox", `0 0 ${SIZE} ${SIZE}`);
    add(svg, "path", { class: "road", d: town.Roads.map((r) => `M${junctions[r.From]}L${junctions[r.To]}`).join("") });
    this.trail = add(svg, "polyline", { class: "trail" });
    this.vehicles = this.trips.map(() => add(svg, "circle", { class: "vehicle", r: 5 }));
    this.aps = this.sites.map(([cx, cy]) => add(svg, "circle", { class: "ap", cx, cy, r: 9 }));
    this.tags = add(svg, "g");
    this.ours = add(svg, "circle", { class: "vehicle ours", r: 14, cx: -SIZE });
  }

  // A scenario has contacts and no positions, so a vehicle is drawn on the line between two access points.
  position(trip, now) {
    const next = trip.findIndex((contact) => midTime(contact) > now);
    if (next <= 0) return this.sites[trip.at(next)?.AP] ?? [-SIZE, -SIZE];
    const [from, to] = [trip[next - 1], trip[next]];
    const part = (now - midTime(from)) / (midTime(to) - midTime(from));
    return this.sites[from.AP].map((start, axis) => start + (this.sites[to.AP][axis] - start) * part);
  }

  // Moves the vehicles, and gives the access point that ours is in range of, if any.
  move(ours, since, now, dark) {
    const place = (circle, [x, y]) => {
      circle.setAttribute("cx", x);
      circle.setAttribute("cy", y);
    };
    this.trips.forEach((trip, i) => place(this.vehicles[i], this.position(trip, now)));
    const trip = this.trips[ours];
    const passed = trip.filter((c) => midTime(c) > since && midTime(c) <= now).map((c) => this.sites[c.AP]);
    place(this.ours, this.position(trip, now));
    this.trail.setAttribute("points", [this.position(trip, since), ...passed, this.position(trip, now)].join(" "));
    const joined = trip.find((c) => c.Enter <= now && now < c.Leave && !dark.includes(c.AP))?.AP;
    this.aps.forEach((ap, i) => ap.classList.toggle("joined", i === joined));
    this.aps.forEach((ap, i) => ap.classList.toggle("dark", dark.includes(i)));
    return joined;
  }

  // Tags each access point with its chunks. Those that came over cellular are put above where the vehicle was.
  tag(ours, arrivals, playing) {
    this.tags.replaceChildren();
    const groups = Map.groupBy(arrivals.filter(Boolean), (a) => (a.ap < 0 ? `cellular ${Math.floor(a.at / CELLULAR_GROUP_S)}` : a.ap));
    this.aps.forEach((ap, i) => ap.classList.toggle("used", groups.has(i)));
    for (const group of groups.values()) {
      const [x, y] = this.sites[group[0].ap] ?? this.position(this.trips[ours], group[0].at);
      const left = x - (Math.min(group.length, TAG.perRow) * TAG.width) / 2;
      const top = group[0].ap < 0 ? y - 16 - Math.ceil(group.length / TAG.perRow) * TAG.height : y + 18;
      group.forEach(({ chunk, source }, i) => {
        const at = [left + (i % TAG.perRow) * TAG.width, top + Math.floor(i / TAG.perRow) * TAG.height];
        const tag = add(this.tags, "g", { class: `tag ${source} ${chunk === playing ? "playing" : ""}`, transform: `translate(${at})` });
        add(tag, "rect", { width: TAG.width - 2, height: TAG.height - 2, rx: 4 });
        add(tag, "text", { x: TAG.width / 2 - 1, y: TAG.height / 2 - 1 }).textContent = chunk;
      });
    }
  }
}
