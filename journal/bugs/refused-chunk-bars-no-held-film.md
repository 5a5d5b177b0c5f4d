# A purged film played on after the origin had refused one of its chunks

Found by an independent test of the tablet.

## How it showed

The origin refused a chunk of a purged film. The player rewound, and got every chunk that the tablet held.

## Cause

A 404 names no cause, and a tablet with cellular did not ask for one.

## Fix

The tablet looks the title up before it passes such a refusal on. A title that is only withdrawn still plays from what is held.

## Cost

A refusal comes one round trip later, for about 1 kB of cellular. Once the purge is known, there is no more look-up.

## Test

`TestAHeldFilmStopsOnceTheOriginHasRefusedAChunkForItsPurge` in tablet.
