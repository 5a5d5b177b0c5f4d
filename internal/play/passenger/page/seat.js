// What a passenger on a vehicle's box can do with their own seat. A lone tablet shows none of it.

import { deleteSeat, getSeat, putAgeLimit } from "./api.js";
import { $, element } from "./dom.js";
import { restoreLanguage, tr } from "./language.js";
import { hasOpenWish, outbox } from "./outbox.js";

const adult = 18;
let asks = true;
// Counts the passenger's changes, so that an answer from before one is not shown.
let changes = 0;
// It changes when the seat is forgotten, also by another tab or at the ride's end.
let stay;
// Whether the screen has been cleared for that already.
let isCleared = false;

// The screen may be the next passenger's.
function clearScreen() {
  $("#search").value = "";
  $("#orders button").click();
  scrollTo(0, 0);
}

export async function showSeat() {
  const before = changes;
  const seat = asks && (await getSeat().catch(() => {}));
  if (!seat || before !== changes) return;
  asks = seat.passenger;
  if (stay && seat.stay !== stay) {
    if (!isCleared) clearScreen();
    isCleared = false;
    restoreLanguage();
  }
  stay = seat.stay;
  $("#seat").hidden = !seat.passenger;
  const limit = String(seat.age_limit ?? "");
  if ($("#age").value === limit && $("#age").length > 0) return;
  const ages = [...new Set([...Array(adult + 1).keys(), seat.age_limit ?? 0])];
  const options = ages.map((age) => element("option", { value: age }, tr("Films for age {age}", { age })));
  $("#age").replaceChildren(element("option", { value: "" }, tr("Films for any age")), ...options);
  $("#age").value = limit;
}

$("#age").addEventListener("change", ({ target }) => {
  changes++;
  putAgeLimit(target.value === "" ? null : Number(target.value));
});
$("#depart").addEventListener("click", () => {
  changes++;
  deleteSeat();
  clearScreen();
  isCleared = true;
  history.pushState(null, ""); // This drops the films that Forward would open.
  history.back();
  $("#age").value = "";
});

// A change of language would load the page anew, and lose the wish.
outbox.addEventListener("change", () => {
  $("#language").disabled = hasOpenWish();
  $("#undone").hidden = !hasOpenWish();
});
