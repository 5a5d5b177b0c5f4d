# DASH whose damage had been found was cut, and acknowledged

Found by an independent test of publishing, by a model.

## How it showed

With a 404 page for its last segment, a film froze for its last 2 s. With two segments of sound swapped, it was silent for 12 of 24 s. `publish` logged each fault, and exited 0.

## Cause

`withDASH` took every error of the package's checks as a reason to try ffmpeg, which ends a stream without a word at what it can't read.

## Fix

Only [a fault of the form](../dash-kept-cut-or-refused.md) leads to ffmpeg. DASH that never meets the package's checks, such as WebM, has each part checked for a failed download's leavings.

## Cost

Some flawed CMAF that ffmpeg made a whole film of is now refused, with the cause: wrong `codecs`, a gap in the timeline, or a segment of over 64 MiB.

## Test

`TestDamageInDASHIsRefusedAndNotCut` in internal/publish. Its three packages were not refused as damaged before.
