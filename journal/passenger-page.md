# The passenger's page

The tablet's address answered 405, and a tablet could not learn what titles there are: the only list was the operator's.

**How the list travels.** It must reach a tablet with no cellular, through access points that are not trusted. Only the last option was built.

| option | why not |
| --- | --- |
| a new path at the origin and on access points | A second signature, relay, quota and cache, and 12,000 masts to upgrade before any tablet has a list |
| a stored blob that the leader writes, as the atlas is | An etcd write and a synced blob for each of a night's 1,500 titles, and no list while there is no leader |
| search at the origin | A round trip for each keystroke, nothing in a tunnel, and the origin learns what passengers type |
| **a look-up of a name that no title can have, which names a blob** | Chosen. Access points of the last release relay both unchanged. The look-up's nonce makes an old list impossible to pass off as current |

Each node makes the list from its mirror of the catalogue, so it is stored nowhere. Two nodes give the same bytes only if they compress alike. If they
don't, as in the middle of an upgrade, the blob is a 404 and the tablet begins again from the look-up. 8,000 made-up titles take 86 kB, a thirty-fifth of one
chunk, so changes are not sent as differences. Real names repeat less, and will take more.

**Where the place is kept.** `localStorage` needs no API, but a kiosk's browser starts with an empty profile, and an authority's own app could not read it. So
bookmarks are in the spool. The test restarts the tablet and takes a new browser. The price is a synced write of a few kB every 5 s.

**Staying quick.** The page holds the whole list and makes cards 60 at a time, so only folding the names and sorting grow with the catalogue. The
[figures](../docs/passenger.md#speed) gave no reason for an index or a worker.

**What went wrong.**
- Subtitles were lost on resuming. hls.js drops a choice that is made when it first lists the tracks, so the page now chooses once the video can play.
- The first screenshot after a restart said "no connection" while the vehicle was only between two access points. That notice now waits for three misses.
- On a fatal network error the obvious cure is a new view. But that needs the origin, and may change the version, where the old view needs only an access point.
  So the page keeps its view unless the tablet answers with an error. With no link for 110 s, the film went on within 5 s of the next access point.
