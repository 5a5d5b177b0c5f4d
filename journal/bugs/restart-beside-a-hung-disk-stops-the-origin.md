# A restart beside a hung disk stopped the origin

Found by an independent test of the fleet under faults, by a model.

## How it showed

`restart-beside-a-hung-disk-stops-the-origin`: one node's disk stopped answering, and another node was restarted in order. No lookup was answered until the disk came back.

## Cause

The node reported to running peers from memory, so they never paired. It could not read its log for a starting one, which so waited for it.

## Fix

A node gives no report while a call to its disk has lasted over 5 s. It is then absent for both.

## Test

`TestTheOthersPairBesideANodeWhoseDiskHangs` in internal/origin.

## Cost

A node whose disk stalls for that long can open no new stream of Raft's meanwhile.
