# A serving node with a hung disk refused a title's first chunks

Found by an independent fault test. Of ten requests for a new title, one was answered after 6 to 12 s, and nine got "this node is overloaded".

## Cause

A chunk that is asked for by its hash alone is searched for in the outlines, one search at a time. The search kept its turn while it waited 2 s for each of several files, and the others gave up after 1.5 s.

## Fix

A search gives up its turn once one outline has taken 50 ms, and queues again for the next. The turn is there to bound the processor's work, and it is then only waiting. And once any call to a cache hangs, [the next wait only 50 ms](../disk-calls.md).

A short wait for every outline was rejected: on a disk that is only busy, each miss would read and decode a whole manifest.

## Test

`TestASearchThatWaitsForADiskHasNoOtherRefused` in internal/keep/origin.
