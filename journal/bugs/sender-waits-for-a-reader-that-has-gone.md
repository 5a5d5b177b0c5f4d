# A sender waits for credit from a reader that has gone

Found by an independent tester. No release has it.

## How it showed

1,500 clients with little credit fetched chunks from one origin node for 30 s, and often hung up in the middle. Each such request stayed until the limit for stalls, 30 s later, with its buffers and its lanes.
A holder likewise kept a relay's part of its uplink, and a hang-up is how a paused relay ends.

| the node, with 4 lanes forced on each connection | peak memory | descriptors 3 s after the last client |
| --- | --- | --- |
| before lanes and credit | 199 MB | 24 |
| with the first fix | 815 to 1,135 MB | 1,325 to 1,489 |
| now | 336 MB | 25 |

## Cause

Only a write finds out that its reader has gone, and one that waits for credit doesn't try.

The first fix lifted the limit when a read failed. Its test closed the bare socket, but a real client first sends TLS's goodbye. TLS reads nothing behind that, so no read of the socket ever failed.

## Fix

A sender needs no credit once the kernel says that any lane has been closed or reset (`hasCredit`). It looks at that while it waits anyway.

## Test

`TestASenderThatWaitsForCreditNoticesAnOrderlyHangUp`.
