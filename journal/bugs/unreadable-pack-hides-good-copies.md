# A bucket's unreadable pack hid good copies, and could not be mended

Found by an independent fault test, by a model.

## How it showed

Every read of one pack gave 500. Another title that shared its chunks, and had a sound pack of its own, did not play. `nodes` said healed, `mend` mended nothing and exited 0, and publishing the title again failed.

## Cause

A read stopped at the first failure that did not show a loss. A count asked only for the pack's size, which the bucket still gave.

## Fix

- A read tries the other packs and the loose copy after any failure. It gives up after three packs, since a logo may be in thousands.
- A pack that gives 500 or 403, while the bucket answers for another key, counts as damaged, as a disk's does after a read error. So its chunks are `MISSING`, and access points, `mend` or a publish bring them back loose. It counts again once the same read succeeds. No deletion goes by that mark.
- The packer keeps those loose copies, and goes on with other titles. A pack that it has just written, and can't read, still ends its round, or a bucket that gives nothing would come to hold everything twice.

I first had every repeat of a refused read fail at once for 2 s. The test then failed a viewer whose pack had just recovered, so now only counts wait.
My error also had the words for wrong bytes. An independent tester saw a backup take 5 s of 403 for a lost film. It fails again now, and keeps its last snapshot: `TestAPackThatIsRefusedForAWhileSpoilsNoBackup`.

## Cost

One bad range has its whole pack mended. The first read of a bad pack still waits for the S3 client's repeats.

## Test

`TestAnUnreadablePackHidesNoOtherCopy` and `TestAnUnreadablePackIsMissingUntilItIsMended` in internal/keep/origin.
