# A broken upload passed for a bad title

An independent fault test published twelve titles to three nodes, over links of 8 Mbps with 150 ms and 1% lost. In both of two runs one title was given up for good:

    title5 was not published: can't read the batch: read tcp ...: read: connection timed out

A node answered 400 to any request whose body it could not read. A publisher takes that for the title's own fault, and asks no node again. A node passed a peer's 400 on likewise.
The answer does arrive when only one of a connection's lanes has died, when the node's own deadline ends the read, and when it has no memory for the body. Release 5 has the same line.

The kind is every reader of a request: batches, commands, a city, a licence request. They now share `wire.Unread`, which gives a 503 and keeps the mark of overload. Only a body that came whole can be malformed.
A city that is too large now gets the 413 of other requests. The next such run published all twelve.

The tests are `TestOnlyABatchThatHasComeWholeIsRefusedForGood` and `TestARequestThatBreaksOffIsNotCalledMalformed`.
