# A tablet asked a failing site again at every round trip

A refusal with a verdict has its pause. A request that failed with none was taken for one that the end of a contact had cut, and was sent again at once.
A real site answers so when a connection, a device or a shared credential is over its limit of requests: with a 429. So the tablets that it meant to slow asked as fast as they could, and used up the limit that their hellos share.

It showed first as [tests that never ended in virtual time](../tablet-virtual-time.md#what-stayed-and-why). With a made-up site that fails for 6 s at a round trip of 10 ms, one view sent 999 requests.

A failure that brings no byte and no verdict now counts as `over-quota`, unless the tablet itself gave the request up or the connection has ended. The view backs off, and cellular takes what is due. That site now gets fewer than 30.
Requests over cellular, for the stock and for starts had pauses already.

The test is `TestASiteThatFailsWithNoVerdictIsAskedAgainAfterAPause`.
