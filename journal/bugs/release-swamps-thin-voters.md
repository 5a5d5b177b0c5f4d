# A release crossed thin links twice

**Found by** an independent test of overload.

**How it showed.** With links of 20 Mbps, each node had been sent 250 to 285 MB of a release of 144 MB after twice the time that it needs, and at most half of the titles were in.

**Cause.** A node that had taken a batch said nothing while it passed that on, so after 20 s the publisher sent it to another node, while the first went on. The publisher kept 18 batches under way whatever the links carried, which made each take that long.

**Fix.** A node sends interim answers while a batch comes in, and passes on those of the peers that it sends it to. So only a batch that has stopped moving is sent again. The publisher begins with six batches under way, two for each of three nodes. Each that ends within 10 s allows one more, up to 18, and each that takes over 20 s one fewer.

The third node made the same mistake: once a title was committed, it gave a batch on its way 3 s, and then fetched the chunks too. It now waits while the batch moves, for up to a minute.

**Tests.** `TestABatchThatIsStillMovingIsNotSentAgain`, `TestABatchIsAwaitedWhileItMoves` and `TestBatchesUnderWayFollowWhatTheLinksCarry`.

**Result.** One run each, on a busy machine. The links need 58 s. With the publisher's part alone it took 94 s, and the nodes were sent 175 to 214 MB. With the third node's too it took 73 s, and 154 to 156 MB.

**Cost.** A node may begin to heal up to a minute later while batches come in. On ample links a release reaches 18 batches only after its first twelve have ended. That was not measured. Each publisher has its own six, so several on thin links still queue behind each other.
