// The address says which screen is shown, so a reload and the browser's back button do as expected.

import { hideBrowse, showBrowse } from "./browse.js";
import { hidePlayer, showPlayer } from "./player.js";
import { screenHasChanged } from "./taps.js";

const titleToPlay = () => new URLSearchParams(location.hash.slice(1)).get("play");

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

addEventListener("hashchange", screenHasChanged);
addEventListener("hashchange", follow);
follow();
