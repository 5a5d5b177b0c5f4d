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
[figures](#speed) gave no reason for an index or a worker.

**What went wrong.**
- Subtitles were lost on resuming. hls.js drops a choice that is made when it first lists the tracks, so the page now chooses once the video can play.
- The first screenshot after a restart said "no connection" while the vehicle was only between two access points. That notice now waits for three misses.
- On a fatal network error the obvious cure is a new view. But that needs the origin, and may change the version, where the old view needs only an access point.
  So the page keeps its view unless the tablet answers with an error. With no link for 110 s, the film went on within 5 s of the next access point.

## Speed

Headless Chromium at 1280 by 800, on a busy x86 machine, with the made-up names of `TestThePageSearchesEightThousandTitles`. Each time is the median of three, until the next frame.

| titles | the list on the air | processor | first screen | slowest keystroke | first sort by name |
| --- | --- | --- | --- | --- | --- |
| 8,000 | 86 kB | as it is | 0.18 s | 37 ms | 48 ms |
| | | slowed four times | 0.81 s | 116 ms | 150 ms |
| 80,000 | 918 kB | as it is | 0.70 s | 50 ms | 345 ms |
| | | slowed four times | 2.2 s | 213 ms | 1.8 s |

## Timings and bounds

| it | how |
| --- | --- |
| goes on | To the next episode, at a tap or at the end. The tablet fetches its manifest and first chunks once the one that plays has 20 s in hand, and again in its last 90 s. The start still needs a look-up |
| searches | As one types, for titles with all the words, whatever their case and accents, and wherever words are divided: "spiderman" finds "Spider-Man" |
| plays | With hls.js. `/#play=NAME` opens a title directly. A browser that wants a tap first shows the play button. Space pauses, and a film can be paused while it waits |
| remembers | The place, language and subtitles of the last 24 unfinished titles, every 5 s, in the tablet's spool. A new title begins in the last one's languages, and one that has become shorter than its place from the start. What a stopped tablet misses is sent when it is back |

| the passenger reads | cause | then |
| --- | --- | --- |
| Waiting for a connection | No chunk has come for 6 s | It carries on by itself. If the tablet has lost the view, or a newer version has replaced one that doesn't come, the page begins another at the same place |
| The subtitles can't be fetched just now | Their request has failed | The film plays on, and they come when they can |

| request | answer |
| --- | --- |
| `PUT /views/ID` | Takes `{"shown": 61.5, "at": 130, "ahead": 8, "paused": false, "stalled": false}`: the seconds that the view has shown in all, its place, its buffer, and whether it has stopped for want of a chunk. Only `shown` is required, and a repeat changes nothing. A view that is begun with `index.m3u8?reports=1` counts this as [viewing](../docs/passengers.md#viewing-time), in place of its chunks. Add `"title": NAME` and `"counted"`, the last `shown` that got a 200, and the time counts even after the view has ended. Without them that is a 410. The tablet remembers the count of 1,024 ended views, and goes by `counted` for one that it never knew. Once it has forgotten any, such a view counts only from its next report |
