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

// By path. Each says all that there is to say of its path, so a later one replaces it.
const waiting = new Map();
let sending = Promise.resolve();
let next; // the try that follows that one
let timer;
let missed = false;

// Gives the status, or nothing if the tablet did not answer.
function send(path, { method, value }) {
  const request = { method, body: JSON.stringify(value()), keepalive: true, signal: AbortSignal.timeout(patience) };
  return fetch(path, request).then(({ status }) => status, () => {});
}

async function sendAll() {
  // A tablet that has just come back also finds the tries that were given up, and may take one of those last.
  const sendTwice = missed;
  missed = false;
  for (const [path, change] of waiting) {
    const status = await send(path, change);
    missed = !status;
    if (missed) break;
    if (status === 200) change.taken?.();
    if (!sendTwice && status !== 503 && status !== 429 && waiting.get(path) === change) waiting.delete(path);
  }
  clearTimeout(timer);
  if (waiting.size > 0) timer = setTimeout(flush, retryAfter);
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
export function post(method, path, value = () => {}, taken) {
  waiting.delete(path);
  waiting.set(path, { method, value, taken });
  return flush();
}

// A page that is closing can't wait for one answer before it sends the next.
export function sendAtOnce() {
  for (const [path, change] of waiting) send(path, change);
}
