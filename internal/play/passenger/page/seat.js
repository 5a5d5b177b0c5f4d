// What a passenger on a vehicle's box can do with their own seat. A lone tablet shows none of it.

import { deleteSeat, getSeat, putAgeLimit } from "./api.js";
import { $, element } from "./dom.js";
import { tr } from "./language.js";

const adult = 18;
let asks = true;
// Counts the passenger's changes, so that an answer from before one is not shown.
let changes = 0;

export async function showSeat() {
  const before = changes;
  const seat = asks && (await getSeat().catch(() => {}));
  if (!seat || before !== changes) return;
  asks = seat.passenger;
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
});
