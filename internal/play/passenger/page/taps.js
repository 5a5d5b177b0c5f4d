// A tap that comes just after the screen has changed was aimed at the old one, so it reaches nothing.

// In milliseconds.
const settlesIn = 600;
let timer;

function setSettling(settling) {
  document.body.classList.toggle("settling", settling);
  for (const dialog of document.querySelectorAll("dialog")) dialog.setAttribute("closedby", settling ? "closerequest" : "any");
}

export function screenHasChanged() {
  setSettling(true);
  clearTimeout(timer);
  timer = setTimeout(() => setSettling(false), settlesIn);
}

for (const dialog of document.querySelectorAll("dialog")) {
  new MutationObserver(screenHasChanged).observe(dialog, { attributeFilter: ["open"] });
}
