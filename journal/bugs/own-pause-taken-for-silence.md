# A tablet that stands still takes its access point for silent

Found by CI, where a hello in `TestATitleThatAllWatchGetsSpareCopiesWithoutAPlan` once got "the access point is silent".

## How it showed

That test has its clients and its access points in one process. Stopping the process for 1 s every 2 to 4 s gave the same failure in 3 runs of 3.
A tablet that is paused or starved drops a sound connection in the same way, with the answer unread in its socket, and then spends more processor time on a new handshake.

## Cause

The watch on a connection compared the clock with the last byte that it had read. After a pause of its own, the timer could run before the reader, and no probe had been sent.

What stopped the process in CI is not known. Its log shows a disk write of over 1 s shortly before. The first guess was a wait for the disk on the hello's path, and there is none.

## Fix

Silence counts only while the client listens. A check that runs over 250 ms late takes its lateness off the silence. Each check still counts its own interval, so a starved client gives up after four.

The stopped runs then passed, 3 of 3.

## Test

`TestTimeInWhichTheClientStoodStillIsNoSilence` in internal/apapi.

## Cost

A client that was paused stays with a silent access point for as much longer. Otherwise none.
