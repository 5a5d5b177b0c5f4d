# A site with a hung disk refused a chunk only at its deadline

A lead from an independent reading of access points. For the 15 s until the disk counted as gone, a tablet got no verdict, or an admission and then nothing.

A read was given up only when its request ended. Now the first read gets 0.75 s, which is just under a tablet's wait for the verdict, and any other 3 s. The refusal is `RadioBusy`, since a card that is only busy will soon give the chunk. While a chunk's read hangs, or those of any four, it comes at once.

It costs a ticker for each 64 kB that is read. A card that pauses for over 3 s has its sends withdrawn, and their tablets go on from the same byte.

`TestAChunkWhoseReadHangsIsRefusedLongBeforeItsDeadline` and `TestASendWhoseDiskHangsIsWithdrawnLongBeforeItsDeadline` in internal/offer/ap show it.
