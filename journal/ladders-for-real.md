# Ladders in the origin, the access point and the drill

## The problem
Only the simulator placed a ladder's rungs together. The origin gave each rung an even share of its title's views. The planner values a chunk by plays for each byte,
so the largest rung, which most views play, got the fewest copies. A drill published rendition 0 alone, so nothing real had checked the simulator's `viewing_loss`.

## Older access points
Singles are withheld from an old access point one share at a time. Rungs can't be, since the whole fleet has one table. We weighed three rules.

| rule | what it costs |
| --- | --- |
| wait until every registered access point says that it reads format 2 | one dead site that nobody retires holds the city back for good |
| go by the fleet of the moment, at every plan | one old spare moves the ladders' copies out, and then in again |
| wait for those that the leader has heard from, and then never go back | an old one that turns up later only relays until it is upgraded |

We took the last. While it waits, rungs are valued as usual and share their lanes, so the even shares end with the origin's upgrade.
A plan with rungs need not have a lower miss share, which doesn't count who plays what. So a table without rungs counts as out of date, as one with other titles does.

## Memory
Every access point holds the whole table. We expected the many small chunks to be the cost, but the planner places hardly any: 0.1% of the street evening's bytes, and 0.3% of the rush's.
The fullest share had 68,342 and 131,330 chunks, where the usual one has 65,300. The cost was the table.

| the whole city's table | stored, MB | decoded, MB | allocated to decode it, MB |
| --- | --- | --- | --- |
| all 32,000 tracks | 5.7 | 12.6 | 25.1 |
| smaller tracks only as far as they have copies: evening | 1.5 | 3.2 | 14.9 |
| the same: rush | 2.5 | 5.7 | 24.6 |
| the rush's, hashed entry by entry | 2.5 | 5.7 | 6.3 |

A link of a chain has two plans for each track, and an access point holds two links. Saving them made several copies of their stored form, so it now saves them deflated:
0.5 MB for the rush's table. It also drops each entry's next plan, which only the planner reads.

| peak MB while following a chain | usual share | fullest share |
| --- | --- | --- |
| tables saved deflated. Every track of the benchmark had the same levels, which flattered it | 71.9 | 76.2 |
| no next plans, and levels that compress worse than real ones | 72.6 | 92.2 |
| fewer copies while saving, a stronger deflate, and levels that compress about as real ones do | 70.5 | 75.6 |

The benchmark changed between the rows, so they don't show what each step gave. With one rendition, the first row's build took 46.3. By our count of the live data we expected
under 60, and we have not found the rest. Large short-lived buffers may leave the heap in pieces: the unpacked table, and the index's snapshot, which is built whole.
We did not try packing a span into four bytes, which would change every user of the table. Tables have since left memory: [share-lists.md](share-lists.md).

## Reading ladders
`Manifest.Ladders` parses every playlist: 10 ms for a film of four rungs, and 6 ms once plain URIs skipped the regular expressions. For 8,000 titles that is still 48 s of one core.
Each origin node does it when it first reads a manifest, so a new leader has it done, and only a node's start pays. Storing the result in the catalogue would have needed a migration.

## The drill
A pinned rendition could have been an option of the tablet and of the planner. Publishing only that rendition needs neither, and tests the shipped code as it is.
The first street rush gave a `viewing_loss` of 0.232 against the simulator's 0.227, so there was no cause to look for. The first power cut seemed to hang: the drill waited for
the power to return, 1,000 s after its window. It now waits for events no longer than `--settle`.

## The demo
A real cut would darken the town for every open page, and again each time the clip began. So it is played to one tablet, by taking contacts from its vehicle.
It begins after 6 s. We did not try later times: without a cut, the tablet had nearly the whole clip before it was half played.

## What a drill's passengers do

With a `ladder`, each title is published with all its renditions. The passenger asks for each chunk as soon as it has the one before, and the tablet
answers when it has chosen a rung, a peer by BOLA. That is the log's `handed` row. The bytes are compared with those of that rung.

With `--browsers`, the film is fMP4 with a picture size for each rung, and hls.js has its default settings. The page notes each player's position and picture size every 0.1 s. `browsers` in the result has:

| key | meaning |
| --- | --- |
| `views`, `shown_chunks` | how many the browsers played |
| `other_rungs` | chunks that were shown in another rung than the log's, or that the log lacks |
| `shown`, `scored` | `viewing_loss`, `reduced_share`, `stall_share`, `played_s`, `start_wait_p50_s` and `start_wait_max_s`: from the screens, and from the log |
