// Fetches the posters and synopses of the titles that are in sight.

import { getCard } from "./api.js";

// A browser has six connections to the tablet, and a film must not wait for one.
const atOnce = 3;
const retryAfter = 5000;

// Each element that awaits its card, with the card's address and what to do with it.
const awaiting = new WeakMap();
const inSight = new Set();
let underWay = 0;

const sight = new IntersectionObserver((changes) => {
  for (const { target, isIntersecting } of changes) {
    if (isIntersecting) inSight.add(target);
    else inSight.delete(target);
  }
  fetchCards();
});

export function whenInSight(part, address, show) {
  awaiting.set(part, { address, show });
  sight.observe(part);
}

// While a film plays, the link is left to it.
export function fetchCards() {
  const inFront = (part) => Number(Boolean(part.closest("dialog")));
  for (const part of [...inSight].sort((a, b) => inFront(b) - inFront(a))) {
    if (underWay < atOnce && !part.closest("[inert]")) fetchCard(part);
  }
}

async function fetchCard(part) {
  const { address, show } = awaiting.get(part);
  inSight.delete(part);
  sight.unobserve(part);
  underWay++;
  await getCard(address).then(show, () => setTimeout(() => part.isConnected && sight.observe(part), retryAfter));
  underWay--;
  fetchCards();
}

export const posterOf = ({ poster }) => (poster ? [Object.assign(new Image(), { src: `data:image/jpeg;base64,${poster}`, alt: "", draggable: false })] : []);
