# Frequent seeks on cellular pass the cap

Found by an independent test of the tablet, on the real programs. c202f09c and aa21c153 have it.

## How it showed

A player sought about every 2 s, on a link of 12 Mbps with a queue of 1 MB. Under a cap of 80 MB, 86 MB came down the link, which is beyond the margin of 5%. Played in order, the film took 80.1 MB.

## Cause

The tablet counts what it reads. A seek closes the connection of the chunk that was being read ahead, and what is in the socket or in the network's queue is never read.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Count what is in the socket at the close | Most of it is still in the network's queue |
| Read a dropped chunk to its end, or leave its socket open | Each acknowledgement brings more, up to the whole receive window |
| A small receive window | It slows every download |
| Add the rate times the round trip | It is a guess, and counts bytes that were never sent |
| **Keep the socket for a moment, with a filter that drops its data** | Chosen. Nothing is acknowledged, so the sender stops when its window is full. The kernel counts the dropped segments, and needs no privilege for either |

## Fix

`closeCounting` counts what is unread at the close, and then each dropped segment at the connection's segment size, until none has come for a second. Small segments pass, so an orderly end adds nothing.

One run each, on a link of 12 Mbps with a queue of 1 MB, chunks of 1.5 MB, a seek half a second after each, and a cap of 80 MB. The link's bytes leave out the headers.

| origin | came down the link, before | now | counted now | for each seek, before and now |
| --- | --- | --- | --- | --- |
| CUBIC | 85.3 MB | 80.0 MB | 80.1 MB | 2.37 and 2.35 MB |
| BBR | 81.6 MB | 80.0 MB | 80.0 MB | 2.27 and 2.29 MB |

The first form sent no FIN until the socket was closed. Behind a TCP proxy with a slow link, the proxy then went on fetching the dropped chunk, and the one after a seek took 4.2 s in place of 2.2.
The socket is now shut for writing at once, which `TestTheSenderHearsAtOnceThatADownloadIsDropped` guards.

## Bytes behind a loss

Once senders kept a lossy link full, an independent tester found the fault again. At a close, up to 300 kB waited for a lost segment, and the kernel's count of unread bytes leaves those out.
It has no count of them, so `behindLosses` takes the lower of two bounds. Either alone is too high: their memory by the buffers' slack, and the segments by every short one since the connection began.
Kernels before 5.4 don't say whether any came out of order, and count none.

With 20 seeks on a link of 20 Mbps, 60 ms and 1% loss, the link brought 1.067 and 1.072 times the count before, and 1.034 and 1.036 now. Headers alone make it 1.036.
The first guess, that young lanes have a wrong segment size, explained none of it. `TestBytesBehindALostSegmentAreCountedAtAClose` guards it.

## Cost

A closed cellular connection keeps its socket for 1 to 5 s. What is on its way when the cap is reached still passes it, once, and is now counted. Only Linux and Android can tell, and only for a dialler that gives the socket.

## Test

`TestBytesThatADroppedDownloadLeavesUnreadAreCounted`, and `TestWhatComesAfterADownloadIsDroppedIsCountedAndBringsNoMore`, which compares the count with the sender's own, in tablet.
