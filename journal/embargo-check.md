# A check of the embargo from outside

## Why

[The embargo](embargo.md) was tested by the one who wrote it. This check was made by a model that wrote none of it, with a tablet's credential and a client of its own,
against real processes on loopback. It took 30 minutes, from 12:59:42 to 13:29:49 UTC on 8 January 2027, and changed no product code.

| commit | what was run |
| --- | --- |
| 9e8481f, 70be482 | The first trials. They found the faults below |
| e319529, 4282a32 | With the fixes: each fault's trial again, and most of the rest |
| 422cd91 | With the contact's own frames: every route over those and over HTTP, the first day, and faults 1, 4, 5 and 6 |
| 04da27c | Origin nodes, publishers, access points and tablets beside those, in the upgrade's order |

The client was told every chunk's hash, the manifest and the track IDs beforehand. The same requests were made of an open title, to show that they can succeed.
A wrong clock was the same source, built with an offset in Go's `time.Now`. A site was cut off by closing a TCP proxy, and an origin hung by pausing it. Most trials ran once on a commit.

## Faults

| # | trial | at first | after the fixes |
| --- | --- | --- | --- |
| 1 | An old site learnt a film's hashes before the origin's upgrade, and holds none of it. Its upgraded neighbour is filled | It relayed 8 of 8 chunks of a film that was never open, with no pass | None |
| 2 | One look-up at an origin whose clock is a year ahead | Five days after the clock was put right, that pass gave the whole embargoed film | Refused |
| 3 | A node with no majority has missed a postponement | It gave every chunk with no pass, and a site gave the manifest on its word | 503 |
| 4 | A wrong film is replaced, the title withdrawn, and a third version published | The first came out again with no pass | Refused, also after a postponement or an end |
| 5 | A view begun at an origin of 04da27c meets an upgraded site, with the origin dead | 7 of 40 chunks, which were its buffer | 40 of 40 |
| 6 | The hash of a signed manifest, as a blob | A closed title's manifest, and a pass for it | Refused |
| 7 | A purged title and a pass, while a paused site holds up the next placement | Served for the 9 s until that placement | Served once just after the purge, and refused 0.2 s later |
| 8 | A pass of 3 days ago, at a connected site whose clock is 50 or 72 hours behind | The whole of a postponed film | Refused |
| 9 | A fresh pass at a site whose clock is at 1970, and the origin hangs | The view stalled for 31 s, against 1 s | 1.6 s |
| 10 | A release with one embargoed title, on three old sites and a new one | Active after 62 s, against 5 s. The status blamed the origin | Still 62 s. The status names the upgrade |
| 11 | A view begins, the keys take all three steps, and the origin dies | 17 of 60 chunks. After two steps, or at 04da27c, all 60 | The same, and now in the docs |

## What held

| trial | result |
| --- | --- |
| Chunks, blobs, tracks and `/v1/open` at one and three nodes, with ranges, `HEAD`, another title's track and the access points' header | Nothing of an embargoed film |
| At sites: placed copies, relays, staging, manifests and neighbours' routes, when filled ahead, restarted or cut off | Nothing. A cut-off site's offer shows which chunks it holds, as the docs say |
| All of that with an open catalogue and no credential, and at a node with a full disk | The same |
| A cut video, thumbnails, and a title of 140 tracks | Nothing before its day. Afterwards the video played to its last frame |
| A pass for another title, another version or the list; a refused look-up; an edited or broken pass | Nothing |
| Chunks shared with an open title, and republished versions that share copies | Only the chunks that the open version has |
| Every blob that can be reached from the outlook, the atlas and the list | No name or hash of the film |
| Look-ups of withdrawn, ended and postponed titles | A state and a version number, and no manifest or tracks |
| 368,000 polls while 136 titles were published and reached their first moment, with nodes and sites killed | None was early, and each opened within 0.5 s |
| A node started on a disk from before a postponement | 503, then 404 |
| The first day, through new and old tablets with no cellular | 12 of 12 chunks, all counted as placed, under the same placement, with no more filling |
| A view whose title is withdrawn, with the origin killed, and the site and tablet restarted | 40 of 40, for new and old tablets. No new view began |
| An old site that missed an embargoed film, once upgraded | Filled after 304 s |

## What is left

These follow from the design, or are limits in the docs:

- A pass from before a postponement gives the whole film for its 24 hours, and is tied to no tablet. A connection that was cleared with no pass was served for 600 s.
- A site counts an origin that is silent for 750 ms as out of reach. It then served a postponed film to an undated pass, until the origin's no came.
- After a purge or a restart of the origin, a view that met a site while the origin hung took 5.5 s over 40 chunks, against 0.9 s.
- An old site gives out what it held. An old tablet's view ends over cellular at a withdrawal, or on a new connection to a node with no majority, where the error says "overloaded".
- A purge forgets a title's dates, so publishing it again with none opens it. A restore undoes a postponement that came after the backup.
- An origin whose clock is behind opens a title that has ended. The docs name only a clock that is ahead.

Not tried: a bucket or an outside etcd, five nodes, a salvage, revoked credentials, DASH and DRM, a city's load, and real partitions between origin nodes.

## A second check: cards, stocks, leases and nodes that only serve

It was made in the same way, by a model that had written none of that code, from 19:35:02 to 20:05:20 UTC on the same day. The town had three voting nodes, one that only serves, three sites,
a tablet with a stock and no cellular, a stand-in licence server, and leases of 3 s. It began at 8078a29c, and was restarted on 7057e63b, 2a88e65c and abc273d4.

One sweep has 9,010 requests, to all seven servers, with each of 18 passes: none, other titles', the lists', and edited look-ups and leases. It searches each answer for the film's
chunks, hashes, manifest, outline, init section, poster and synopsis. For an open title it finds each of those.

### Faults

| trial | at first | cause | now |
| --- | --- | --- | --- |
| A title's card is fetched, and the title is then postponed | Both sites that had cached it gave the poster and synopsis, with no pass | Only cached manifests were checked | Refused. It needs the origin's word, or its own version's pass |
| A lease is asked for with a mark from the future | 33 requests found an embargoed film's first second | The changes had each title with a date between the mark and now | A mark's time counts as now at the latest |

The checker wrote both fixes, and their three tests failed first. A cached card now costs a `HEAD` at the origin, and a site that is cut off gives one only by a lease. This was not measured under a city's load.
Taking any good pass would have been cheaper, but gives one title's card for another's pass.

### What held

| trial | result |
| --- | --- |
| 86 sweeps, or 774,727 requests, for a film that every site held whole | Nothing |
| Its first moment, 20:05:23 | None of 7,109 polls was answered early, and every route opened within 0.07 s. The tablet played the first 150 chunks, all right and all counted as placed, under the same placement |
| `?outline` on blobs and look-ups, cards, both lists, `Idle` requests, `/v1/download`, `/v1/licence`, leases, and the routes for neighbours and nodes | Nothing of a film that was never open, over HTTP or frames, or with an open catalogue |
| A lease with another entry, manifest, tracks, place or proof, or with two extracts | Nothing |
| An open version's look-up or lease, once an embargoed one has replaced it, or has followed its purge | Nothing of the new one |
| Every origin node dead, and a lease for another title | That title, and nothing of the film |
| A monitor, and a publisher | The manifest's hash. The publisher also got the manifest and the card, as the docs say. Neither got a chunk |
| The stock | All 1,200 chunks of an open title, and none of two embargoed ones. The list had lost a postponed title by the acknowledgement |
| The node that only serves is paused through a postponement, and wakes with the voters paused | 503, or no answer in 4 s |
| The voters are restored under it, and a title that it had cached comes back under embargo | 404, after at most one 503 |
| A tablet is revoked | 403 for look-ups, leases and cards, on its open connections |

Four further towns had 3,265 publishes, postponements, withdrawals and purges, and 92 kills and pauses. One had leases. Each answer had to be true at some moment between its request and its end.

| recorded | result |
| --- | --- |
| 115,202 look-ups through the node that only serves; 15,677 lists and 16,637 manifests from it and a voter | None was stale. With the look-ups' times moved by 0.3 s, the same judge found over a thousand in each town |
| 6,627 starts around 16 kills of that node alone | None failed, and the slowest took 0.5 s |
| 5,659 starts around 12 pauses of it | None failed, and the slowest took 2.1 s |
| 7,818 starts while voters failed too | 8 failed, each while all three voters were killed and had not served for 7 s |
| A fifth town on abc273d4, with 364 changes and 17 faults | None of 16,859 such look-ups was stale, and none of 2,056 starts failed |

### What is left

- A lease is a pass for 24 hours, whatever its term. So with leases on, a film that was open by mistake for a third of a term can be had for a day by every tablet that was in range.
- A lease's changes have a hash of each closed title's name. That shows how many there are, and confirms a guessed name, as a look-up does.
- A list that named a title while it was open can still be had by its hash, by the code. It has the name, the details and the card's hash.
- Just after a purge, sites gave the cached manifest to a pass from before it. Four seconds later they didn't.

Not tried: a bucket, a full disk, wrong clocks, programs of 04da27c, a real licence server, and a city's load.
