# On a short box, a film with eight dubs never began, and a long answer was cut

Found by an independent test of [the room for outgoing chunks](../outgoing-chunks.md), before any release had it.

ffmpeg opens two chunks of every track before it reads on. A seat with six chunks got no more while the box was short, so such a player waited for itself. A seat's share is now also measured in bytes: half of the room.

An answer of several chunks gave its room up between them. With the disk full, a newcomer took that, and the answer was cut after 30 s. An answer that has begun now takes its next chunk ahead of the queue, from a reserve of a quarter more. Keeping its room through a tunnel would hold up players whose chunks are at hand.

`TestAPlayerWithManySoundsOpenDoesNotWaitForItself` and `TestAnAnswerOfSeveralChunksGoesOnWhileOthersWait` failed before.

It costs up to 64 MiB more. Once more than that is wanted by such answers at once, on a full disk, one can still be cut.
