# Two spellings of an accent were one name here and two there

Found by an independent test of publishing, by a model.

## How it showed

- `two-spellings-one-title`: a list had two films called Amélie, with the accent as one character and as two. Both were acknowledged, and one replaced the other.
- `forecast-misses-an-accented-title`: `roadside forecast`, given the very spelling that `publish` had been given, changed nothing.

## Cause

Only `publish` brought a name to one spelling, and only after it had checked the list for doubles.

## Fix

Names with the same `title.Spelling` are one title. The catalogue finds an entry in either spelling for every read and change by an operator, and refuses a commit that would add a second. Lists, forecasts and `audit NAME` compare by the same function.
Stored names stay as they are, since track IDs are made of them. Where an earlier release let in both spellings, each still finds its own. A tablet's look-up stays exact: it is signed for the name that was asked.

## Test

`TestTwoSpellingsAreOneName` in internal/cli, and `TestAForecastFindsItsTitleInEitherSpelling` in internal/fleet.

## Cost

One more read of an entry for each title of a release. An operator's request for an unknown name goes through all names once.
