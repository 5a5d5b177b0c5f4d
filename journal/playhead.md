# The tablet: deadlines from a player that tells it nothing

## The problem
Package `fetch` needs to know when each chunk is due. A simulated player says so. An HLS player only asks for files, as early
as its own buffer allows, and never says that it has paused, changed rendition or gone.

## Options
**A request means "needed now".** Not built. A player fills its buffer at the start, so every chunk missing from the first
access point would come over cellular.

**Keep a playing clock, and leave requests waiting until it says so.** This gives the roadside the most time, but a player
with a 30 s buffer would wait up to 30 s for an answer, and hls.js gives up on a first byte after 10 s. Not built alone.

**The clock, but no request waits for more than 5 s (chosen at first).** The player's buffer then costs slack. To see how much, three
scripted players took the demo clip's first 25 chunks at the same time, on a tablet each, three times over, on a busy 32-core machine:

| player's buffer | chunks that used cellular | longest wait for an answer | stalls |
| --- | --- | --- | --- |
| 8 s | 1, 2, 1 | 3.5 s | none |
| 30 s | 2, 2, 1 | 4.6 s | none |
| unlimited | 7, 3, 2 | 4.6 s | none |

A usual buffer costs little, and no wait comes near a timeout. The sample is small, and the demo's town is well stocked.

At full size it was not little, and one rendition is now paced as a ladder is: see [waiting.md](waiting.md).

A pause shows as a chunk that is due and not asked for. The clock then stands still. Without that, the fallback would download
the rest of a paused title over cellular, each chunk just in time.

## What went wrong
- **A fast player outran the plan.** `fetch` planned every 6 s, which suits a player in real time. With little room, and a
  player that took chunks as fast as it could, the tablet sat idle beside an access point that offered the next chunk. The
  tablet's tests took about 45 s. `fetch` now plans again when the next chunk is neither held nor asked for, and they took 7 s.
- **Two views stopped each other in turn.** Views share the tablet's room. A new view stopped the older one, to start again with
  half at its next request. Once I let a lone view take all the room back, each found itself alone and then stopped the other.
  A test of the hand-over showed it. Now the older view starts again at once, on the same clock, so it is always counted.
- **A bad first half could spoil every retry.** Pieces are joined across sources, and only the whole chunk has a hash. An access
  point that sends a wrong first half and stops is never the only source, so it is never blamed. In the rogue tests, the
  cellular remainder of all four chunks failed the hash. No wrong byte was played, but nothing stopped the same access point from
  planting another half before each retry. Now a chunk that has failed once keeps no pieces. Hashes for parts of a chunk would
  name the culprit, at several times the manifest's size; I did not build them.

## Starting a view
A signature on a manifest shows that the origin once published it, not that it is current: an access point could replay an
old one. So each view begins with a look-up whose signed answer repeats the tablet's random number. That costs one round trip
to the origin, and means that no view can begin while the origin is out of reach. The look-up goes by radio and cellular at
once, since it is tiny and either way may be down. The manifest, named by digest, then comes from the access point's cache, with
cellular joining in after 250 ms.

## The rules as they stand

| the player | the tablet |
| --- | --- |
| asks for the next chunk of a picture | answers 3.5 s before it is due, so that a better rung can still come and the request after it brings no deadline forward. It holds a chunk back for 6 s at most, and less where it has over a minute of the largest rung in hand, or all the rest. A player that chooses among variants is not held back |
| asks for a view's first chunk | takes it to be due after the start-up time, less the time that the title took to open |
| asks for a chunk that is missing | takes it to be due when the chunks before it have played out. Since players time out, that is at the latest within 7.5 s, 5 s for a single rung that the player has chosen, and 1 s for sound or subtitles |
| doesn't ask for a chunk that is due | takes that as a pause, and stops its clock, so nothing more is fetched over cellular. After 20 s it stops reading ahead too |
| asks out of order | takes that as a seek: the chunk is due after the start-up time. From then on it lets the player get 10 s further ahead, as room for a skip |
| begins another view or variant | stops reading ahead for the earlier one, until that is asked for again |

Among access points, a player may thus have only 3.5 to 7.5 s in its buffer, and the rest is in the tablet. With chunks of over 5.5 s it drifts further ahead,
and deadlines come sooner. The tablet isn't told of a short skip or a higher speed, so a view's first skip can make the player wait for up to a chunk's time, and a higher speed often.

**Away from access points** the tablet does as a player would by itself. It reads up to 60 s ahead over cellular, in the best rung that the link keeps up with,
and keeps nothing back. That is the cushion against tunnels, and only what it has beyond 40 s is spent on keeping a rung through a dip. It begins 30 s after the last access point, or 5 minutes for a title with one
rendition, and at once if the tablet has met none.

Chunks that were played, or read ahead for a view that has ended, stay until their room is needed. A rewind or a resumed view uses them.
Views that play at once share the room equally, and a view's tracks share it by their sizes. If that would leave
each with less than two chunks, those whose players have stopped asking stop reading ahead.
