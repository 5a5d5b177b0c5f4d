# One failed stat at a start ended a view

**Found by** an independent test of the fixes to seats, with an injected EIO.

**How it showed.** The view got 410, also once the disk was well.

**Cause.** The listing of a seat's views left out a file whose details the disk refused, and gave none if the folder's second reading failed.

**Fix.** A seat has each view that the first reading of the folder names. A start goes on only once that one has worked.

**Test.** `TestAViewThatWasFoundIsListedWithoutItsDetails`.

**Cost.** Such a view counts as the newest.
