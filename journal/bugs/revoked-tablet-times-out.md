# A revoked tablet took 7.5 s to refuse a view

Found by a model that followed the manual as a new reader.

## How it showed

The 503 came after 7.5 s, and said "context deadline exceeded" before the cause.

## Cause

A look-up is repeated after any failure, until its time is up.

## Fix

A start ends after half a second if each link that the tablet has has refused it since the start began. An older refusal won't do, or a slow link could never clear it.
Nor does one while the tablet is behind a rotation, when it is refused only until its credential is renewed.

## Cost

A tablet with no cellular, at a site that wrongly refuses it, no longer waits for the next site.

## Test

`TestARevokedTabletRefusesANewViewWithoutTimingOut` in tablet, which failed before.
