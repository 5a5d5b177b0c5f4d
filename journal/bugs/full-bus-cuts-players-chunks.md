# A full bus cut its players' chunks

**Found by** an independent fault test, with no fault.

**How it showed.** Thirty ffmpeg players on one box played an ordinary 1080p package, with chunks of 5.9 MB. The box closed connections in mid-chunk and answered others 503. Twenty-five players left those chunks out, and exited 0.

**Cause.** Each request for a chunk took that chunk's largest size from its port's 256 MiB as soon as it came, and ffmpeg keeps two open. The port's rule for lack of room is one against floods: it hangs up on a client that has not read for 0.25 s, which describes every player. Behind a proxy on loopback there was also room for only 128 requests.

**Fix.** Chunks no longer count in the port's room. A request takes memory only when its chunk is about to be read. When that is short, the oldest half-sent chunk moves to a file, and if none can, the request waits. [The design](../outgoing-chunks.md) has the reasons. Every port has room for 1,024 connections, and a request on each.

**Tests.** `TestABusloadThatPausesInMidChunkGetsEveryByte`, in the cabin and behind a proxy, and those of package `outgoing`.

**Cost.** One more copy of a mixed chunk, in pieces of 32 kB. A chunk that is moved is written and read once more, and takes room on the disk beyond `--tablet-gb` until it has been sent.
