# A lone node that was killed in mid-purge never freed a full bucket

Known from reading, by a model.

## How it showed

With every put refused, the restarted node deleted nothing more.

## Cause

It had to write a record of the interrupted step's keys before it began another, and only another could make the room.

## Fix

It sweeps on, with the interrupted step's objects in every fence that it raises. It retires their keys when the bucket takes writes again.

## Test

`TestANodeThatWasKilledInMidPurgeFreesAFullBucket` in internal/origin.

## Cost

Until then, each step sends that step's deletes again.
