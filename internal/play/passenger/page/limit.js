// Follows the seat's age limit while a film plays, since another tab may lower it, and the film has minutes in its buffer.

import { getSeat, hasEnded } from "./api.js";

// In milliseconds. Asking costs only the tablet.
const askEvery = 1000;

export const getAgeLimit = async () => (await getSeat()).age_limit ?? Infinity;

// onBarred is called once a limit below the first has ended the view. Nothing is called after the signal.
export function followAgeLimit(first, playlist, signal, onBarred) {
  let last = first;
  async function look() {
    const limit = await getAgeLimit().catch(() => last);
    const isBarred = limit < last && !signal.aborted && (await hasEnded(playlist));
    last = limit;
    if (signal.aborted) return;
    if (isBarred) onBarred();
    else setTimeout(() => signal.aborted || look(), askEvery);
  }
  setTimeout(() => signal.aborted || look(), askEvery);
}
