# A reader that the cap stopped was told of a closed connection

**Found by** `TestTheCapHoldsWhileItsCountIsBeingSaved`, which failed in 10 of 20 runs on a busy machine.

**Cause.** The cap is reached by the unread bytes of all connections, which are counted as each is closed. The first one's reader could look at the count before the others were in it.

**Fix.** A connection is marked before it is closed for the cap.

**Test.** The same, which then passed 100 times. **Cost.** None.
