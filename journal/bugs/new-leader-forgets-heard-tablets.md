# A new leader called heard tablets new

Found by an independent fault test on the real programs, by a model.

## How it showed

Twelve tablets were listed as heard and switched off. After a restart of the origin, all but two or three were `new` for good, so none raised the alert for quiet ones.

## Cause

Rows were spread over 64 pages by their names, and one page was saved every 10 s, whatever had changed in it.

## Fix

A new row goes on the first page with room. A page with a first contact, or the end of a long silence, is saved within a second, and before any list or metric is given out.
A page that can't be decoded is now logged and passed over, where it failed the list for good.

## Cost

While new devices come, about one write of a page a second. The pages have new keys, since an older leader would put one credential's rows into a single value. The old keys are read, and left for such a leader.

## Test

`TestATabletThatWasShownAsHeardIsNotNewToTheNextLeaderEvenBesideADamagedPage` in internal/rollout/fleet.
