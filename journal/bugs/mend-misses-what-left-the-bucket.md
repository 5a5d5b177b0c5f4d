# `mend` exited 0 beside a pack that had left the bucket

Found by an independent test of the operator's tools, by a model.

## How it showed

A pack was deleted from the bucket. Its chunks gave 404, yet the nodes were `HEALED`, and `mend` sent nothing. It also sent nothing just after a restart, though the chunks had been `MISSING` before.

## Cause

Only a damaged read put a title in doubt, and an absent object waited for the scrub. And a node that had yet to look gave the same empty list as one that had lost nothing.

## Fix

A node notes what its reads miss in a bucket. Every 10 s, and when it is asked for its losses, it searches the outlines for those, and has the healer check the titles. It gives an empty list only once it has judged every title and blob, and until then 503.

To count each miss as damage would let a request for any hash cost a search of the catalogue.

## Cost

At most one pass over the outlines in 10 s, after a miss. `mend` fails while every node is still checking.

## Test

`TestMendBringsBackAPackThatHasLeftTheBucket` in internal/keep/origin. Both of its forms failed before.
