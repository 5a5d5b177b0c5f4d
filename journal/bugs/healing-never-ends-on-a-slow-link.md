# Healing never ended on a slow link

Found by an independent test of the origin, by a model.

## How it showed

`healing-never-ends-on-a-slow-link`: at 12 Mbit/s a replaced node took in 288 MB of a title of 72 MB, and stored nothing.

## Cause

Every peer was asked for the same batch after a second, though bytes were coming. All was given up after a minute, and a batch that was not whole was dropped.

## Fix

A fetch keeps each object as it arrives, and asks the next peer only for the rest: when one has ended, or has sent under 32 kB in a second.
A read that a client waits for still asks the next after each second. No transfer between nodes has a total limit now. It ends after a minute of silence.

## Test

`TestAFetchTakesEachObjectOnceAndKeepsWhatHasCome` and `TestAPutGoesOnWhileBytesMove` in internal/origin/replica.

## Cost

Healing stays with a peer that is slow but steady, where a faster one might have overtaken it.
