// Changes for the tablet, which are sent in their order until it has taken them. It may be stopped for a while.

// Safari has this only from version 16.
AbortSignal.timeout ??= (milliseconds) => {
  const timer = new AbortController();
  setTimeout(() => timer.abort(), milliseconds);
  return timer.signal;
};

// In milliseconds.
const patience = 5000;
const retryAfter = 2000;

// By subject, which is the path unless the change names another. Each says all that there is to say of its subject, so a
// later one replaces it.
const waiting = new Map();
let sending = Promise.resolve();
let next; // the try that follows that one
let timer;
let missed = false;

// It has a "change" event for each new change, and after each try.
export const outbox = new EventTarget();

// A change that the passenger has asked for is a wish. Wishes are carried out in their order, and none is given up.
export const hasOpenWish = () => [...waiting.values()].some(({ isWish, isDone }) => isWish && !isDone);

// Gives the status, or nothing if the tablet did not answer.
function send({ method, path, value }) {
  const request = { method, body: JSON.stringify(value?.()), keepalive: true, signal: AbortSignal.timeout(patience) };
  return fetch(path, request).then(({ status }) => status, () => {});
}

// A 412 says that the history has been cleared already.
const settles = (status, { isWish }) => (isWish ? status === 200 || status === 412 : status < 500 && status !== 429);

async function sendAll() {
  // A tablet that has just come back also finds the tries that were given up, and may take one of those last.
  const sendTwice = missed;
  let wishesWait = false;
  missed = false;
  for (const [subject, change] of waiting) {
    if (change.isWish && wishesWait) continue;
    const status = await send(change);
    missed = !status;
    if (missed) break;
    if (status === 200) change.taken?.();
    const isSettled = settles(status, change);
    change.isDone ||= isSettled;
    wishesWait ||= change.isWish && !isSettled;
    if (!sendTwice && isSettled && waiting.get(subject) === change) waiting.delete(subject);
  }
  clearTimeout(timer);
  if (waiting.size > 0) timer = setTimeout(flush, retryAfter);
  outbox.dispatchEvent(new Event("change"));
}

// The promise is kept after one try.
export function flush() {
  next ??= sending.then(() => {
    next = undefined;
    return (sending = sendAll());
  });
  return next;
}

// value gives the body at each try, and taken is called once the tablet has it.
export function post(method, path, { subject = path, ...rest } = {}) {
  waiting.delete(subject);
  waiting.set(subject, { method, path, ...rest });
  outbox.dispatchEvent(new Event("change"));
  return flush();
}

export const withdrawAllWishes = () => waiting.forEach(({ isWish }, subject) => isWish && waiting.delete(subject));

// A page that is closing can't wait for one answer before it sends the next.
export const sendAtOnce = () => waiting.forEach((change) => send(change));
