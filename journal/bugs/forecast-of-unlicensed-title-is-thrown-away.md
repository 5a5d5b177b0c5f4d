# A title's forecast was thrown away before anybody could watch it

Found by an independent test of the operator's tools, by a model.

## How it showed

A premiere with 20 times the others' forecast lost its copies before its licence began (`forecast-of-unlicensed-title-is-thrown-away`).
A hit that was published after an hour's views got fewer copies than an ordinary title (`new-title-is-blamed-for-views-before-it`).

## Cause

Views were added, up to an hour later, to the exposure of every title that was to be placed at that moment. So these counted as measured, and as chosen by nobody.

## Fix

Views are counted by the second, and a title's exposure has only those since its version was published and its licence began.
Views that a new leader reads from its predecessor's notes count as made at that moment.

## Test

`TestATitleIsNotPassedOverBeforeItCanBeWatched` in internal/fleet.

## Cost

16 bytes for each second with views, until the next save.
