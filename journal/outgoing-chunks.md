# The memory of chunks that are being sent

A chunk is verified whole, so an answer begins with all of it in memory. A player then reads at its own pace, and may stop for hours. Forty players with two chunks of 8 MB open each come to 640 MB, and the box had 256 MiB for them. [It cut answers](bugs/full-bus-cuts-players-chunks.md) to keep that bound.

## Options

Only the last was built. The others fail on paper.

| design | why not |
| --- | --- |
| Only wait for room | 256 MiB is 33 such chunks, for 40 players. Seventeen paused ones would stop the bus for an hour |
| More memory | Phones that leave in mid-chunk say nothing, and hold theirs for an hour. No figure is enough |
| Send from the shelf's own file | A mixed chunk is rewritten on its way out, the stock has other files, and every answer would come to depend on the disk after its first byte |
| Drop the bytes, and take the chunk again when the player reads | The shelf may have given it up by then. In a tunnel that is a cut answer, and no beat can be sent in mid-chunk |
| **Move the oldest to a nameless file** | |

## As built

- A request has room from just before its chunk is read until that has been sent. One that waits for a link, a turn or its time holds none.
- A move happens only for a request that waits, so a box that is not short pays nothing. One that is short mostly writes to the page cache, since the file is gone within seconds.
- The file is read back in pieces of 64 kB, each checked against a fingerprint that was taken from memory.
- The port's keeper has a copy of each chunk that ffmpeg is being sent, which no bound covered. It is now given the file in place of that, and keeps nothing once the whole chunk is in the socket. After a restart, its copies are read only as each gets room.
- Chunks of up to 256 kB take no room. Otherwise a player could wait for its sound while it holds the picture that others wait for.
- A seat with six chunks and 128 MiB gets more only from memory that nobody needs, so one passenger can't fill the disk. [Six alone were too few](bugs/dubs-wait-for-their-own-seat.md).
- An answer of several chunks may take its next from a further 64 MiB, ahead of those who wait.

## What is left

With no spool, or a full disk, paused players can keep others waiting. A disk that loses a moved chunk cuts that answer, which ends the film for a player that skips.
If a chunk that was rewritten is moved, the keeper's copy is not the published one, so a restart needs the spool's.
