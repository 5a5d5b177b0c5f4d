# The browser kept a second copy of a film

**Seen:** Chromium wrote 10.6 MB to its disk cache in 40 s of a title with one rendition, against 40 kB for a ladder. The tablet's flash was written twice, and the film stayed there after a purge or "Clear history".

**Cause:** each handler chose its own `Cache-Control`. A ladder's chunks said `no-store`, and every other file of a package said nothing. Posters and synopses asked to be kept for a year.

**Fix:** the guard that every request passes sets `no-store`, and no handler sets anything. `TestABrowserKeepsNothingOfATitle` failed before.

**Cost:** the browser's cache had spared cellular for posters. The tablet now keeps 1,024 cards in memory, where it kept 256. After a restart they are fetched again as they come into sight.

**Not chosen:** `Clear-Site-Data`, to remove what earlier releases left in the cache. Only some browsers heed it, and emptying the cache once is a plain upgrade step.
