# Copies that were still on their way outlived their purge

Found by an independent test of the origin, by a model. ad3c5b3 has it too.

## How it showed

The link into one node was slow. A title was published, and at once withdrawn and purged. 45 s later all three nodes were `HEALED`, and gave all of its chunks by their hashes.

## Cause

A write is acknowledged by a majority, and goes on to the third node. That one swept, and then stored it. Its peers fetched from it what they lacked.

## Fix

A write that began before a purge doesn't outlive it on any node. Each names the last purge that its sender knew of, and a node sweeps again when one ends that is older than its last sweep.

Cancelling such writes at the sender was not tried, since bytes that are already on the link would still arrive.

## Test

`TestAPurgeDeletesCopiesThatWereStillOnTheirWay` in internal/origin.

## Cost

One parameter on each write between nodes. A purge beside a publish may take a second sweep, and that publish then sends its chunks once more.

## What is left

`restart-after-a-late-copy-keeps-purged-chunks`, from another independent test: a node that is stopped or killed within the 3 s before it notices keeps the copies until the next purge. To close that, the note of a sweep would have to be taken off the disk before each late write, and kept off by any sweep that ends meanwhile. There was no time to try it. `TestKnownIssueARestartForgetsAWriteThatAPurgeOvertook` in internal/origin/replica shows it.
