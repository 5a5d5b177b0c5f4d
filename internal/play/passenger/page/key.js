// A browser keeps no cookie in another site's frame, or if it is told not to. The page then has its seat's key in its address.

const stored = "roadside-seat";

export const randomId = () => [...crypto.getRandomValues(new Uint8Array(16))].map((byte) => byte.toString(16).padStart(2, "0")).join("");

// The key outlasts the frame if the browser lets it. Otherwise it says so, and the box carries the age limit over.
function ownKey() {
  try {
    if (!localStorage.getItem(stored)) localStorage.setItem(stored, randomId());
    return localStorage.getItem(stored);
  } catch {
    return `unkept-${randomId()}`;
  }
}

let isMoving = false;

export function moveToKeyedSeat() {
  if (!isMoving) location.replace(`seats/${ownKey()}/${location.search}${location.hash}`);
  isMoving = true;
}
