# A release in maintenance placed fewer chunks

Seen once on real processes, by a model: 411 to 502 distinct chunks were placed after a release in rolling maintenance, against 500. Then shown in the fault simulation.

## Cause

A plan that ranks its lanes anew took the sites that were away for lost. The others took their copies over, and dropped the least watched chunks for the room. In rolling maintenance some site is always away, so the plan for those that had returned kept waiting.

## Fix

A plan has shares for the sites that are announced as away, as steps and rollbacks already had. They stay unconfirmed, and repair covers their early chunks as before.

One title is published while 4 of 24 sites are away, and 278 chunks are placed:

| | placed in the maintenance | after it | copies filled |
| --- | --- | --- | --- |
| before | 261 | 268 | 316 |
| now | 270 | 270 | 334 |

## Wrong turn

At first the plan for a retirement counted on them too. The retired site then kept last copies until they returned, which an earlier test on real processes showed. Such a plan, or one for a shrunk disk, goes without them.

## Cost

A new title's later chunks play from the origin while their only planned holders are away.

## Test

`TestAReleaseInRollingMaintenancePlansForThoseThatAreAway` in internal/sim/faultsim, which failed before.
