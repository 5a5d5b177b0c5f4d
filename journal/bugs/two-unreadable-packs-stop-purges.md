# Two unreadable packs stopped every purge of a bucket

Found by an independent test of the fixes to the origin, by a model.

## How it showed

A purged pack shared chunks with a live one, and the bucket failed reads of both. An unrelated purge then freed nothing.

## Cause

The new rescue of shared chunks returned the read's error, which ended the whole sweep.

## Fix

That pack and its manifest stay, and the rest goes. The sweep still fails at its end, so it is tried again.

## Cost

None.

## Test

`TestTwoPacksThatCannotBeReadHoldUpNoOtherPurge` in internal/keep/origin, which failed before.

## What is left

The same test found that a read stops at the first pack that fails, though another has the chunk, as it did at c202f09c. That is `TestKnownIssueAnUnreadablePackHidesAnothersGoodCopy`. No fix has been tried.
