# A refused tablet dialled the origin all day after a rotation

Found by an independent test of the last fixes.

## How it showed

An idle tablet that was revoked before a rotation made 3.6 handshakes a second over cellular, or 600 MB a day. c202f09c does so too.

## Cause

It tried to renew its views' passes. Each round repeated its look-up every 200 ms for 30 s, and the next began at once.

## Fix

A tablet that the origin has refused asks once, and ends the round if it is refused again. The first round still runs in full.

## Cost

A pass may be renewed up to 30 s later, if a 401 was only passing.

## Test

`TestARefusedTabletAsksOnceInARoundOfRenewals` in tablet.
