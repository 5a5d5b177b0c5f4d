// Titles and tracks are named by publishers, so they enter the page only as text.

export const $ = (selector) => document.querySelector(selector);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// Fills a .message box with one of words.js's messages, or hides it.
export function say(box, message) {
  box.hidden = !message;
  if (!message) return;
  box.querySelector(".spinner").hidden = !message.waiting;
  // A screen reader would say the same text again.
  for (const [part, text] of [[box.querySelector("h2"), message.heading], [box.querySelector("p"), message.advice ?? ""]]) {
    if (part.textContent !== text) part.textContent = text;
  }
}
