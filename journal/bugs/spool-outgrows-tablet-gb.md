# Saved views did not count against the capacity

Found by an independent test of the tablet, by a model.

## How it showed

`spool-outgrows-tablet-gb`: 64 views of one long title took 74 MB, with `--tablet-gb 0.02`.

## Cause

Each view had its own copy of the manifest, and only chunks were counted.

## Fix

Views of one version share a file. Manifests beyond 1 MB come out of the chunks' room, and the oldest views end when they take half of it.

## Test

`TestViewsKeepTheSpoolWithinTheCapacity` and `TestAnEarlierReleasesViewGoesOn`, in tablet.

## Cost

The spool has `.manifest` files. An earlier release's views still open, and it can't open the new ones. A damaged manifest ends all its views.
