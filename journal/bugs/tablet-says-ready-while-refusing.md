# The tablet named the wrong cause, or none

Found by an independent test of the tablet, by a model.

## How it showed

- `tablet-says-ready-while-refusing`: `/readyz` was 200 with a credential that the origin refused, or a spool that could not be written.
- `tablet-stays-not-ready-after-one-refusal`: it stayed 503 while films played, after one access point that was behind had refused the tablet.
- `revoked-ap-blames-the-tablet`: behind a revoked access point, `Roadside-Cause` was `tablet`.

## Cause

Only an access point's refusal was remembered, and only another access point ended it. An access point passed on the origin's refusal of itself.

## Fix

The tablet keeps the origin's last word, which overrules an access point's. After a failed save, `/readyz` tries a write. An access point answers 503 when the origin refuses it.

## Test

`TestReadinessFollowsWhatTheTabletLastLearned` in tablet, and `TestARefusalOfTheAccessPointIsNotPassedOnAsOneOfTheTablet` in internal/ap.

## Cost

None. An access point of an earlier release still passes the refusal on.
