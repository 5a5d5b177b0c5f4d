# One call too many left a connection's requests in memory for good

An independent fault test found it. With no credential, a client opened 33 calls whose bodies were yet to come, and hung up. The site kept 0.37 MB each time.

The connection's only reader waited for a place, and the 32 handlers waited for that reader. The server now counts the calls that neither side has ended, and a 33rd ends the connection.
It stops counting a call before it tells the client that it is over, so a client that keeps the limit never trips it. The reader still waits for a place, but only on handlers that need no further frame.

By the code, each refused call also waited to write its reset, uncounted, for a client that read nothing. Only one of a connection's does now.

`TestAConnectionWithOneCallTooManyLeavesNoHandlerBehind` and `TestRefusedCallsDoNotEachWaitForAClientThatReadsNothing` in internal/api/multiplex show it.
