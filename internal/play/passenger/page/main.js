// The address says which screen is shown, so a reload and the browser's back button do as expected.

import { hideBrowse, showBrowse } from "./browse.js";
import { hidePlayer, showPlayer } from "./player.js";
import { screenHasChanged } from "./taps.js";

const titleIn = ({ hash }) => new URLSearchParams(hash.slice(1)).get("play");
const titleToPlay = () => titleIn(location);

async function follow() {
  const stopped = hidePlayer();
  const name = titleToPlay();
  if (name) {
    hideBrowse();
    showPlayer(name);
    return;
  }
  if (document.fullscreenElement) document.exitFullscreen();
  await stopped; // The list of unfinished films shows the new place.
  if (!titleToPlay()) showBrowse();
}

// The player leaves such a film by going back, or else Back would have a dead step for it.
function noteOpenedFromList({ oldURL }) {
  if (titleToPlay() && !titleIn(new URL(oldURL))) history.replaceState({ isOverList: true }, "");
}

addEventListener("hashchange", noteOpenedFromList);
addEventListener("hashchange", screenHasChanged);
addEventListener("hashchange", follow);
follow();
