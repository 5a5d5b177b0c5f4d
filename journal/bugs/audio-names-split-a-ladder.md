# A ladder was split for a reason that wasn't true

Found by an independent test of the tablet's changes, by a model.

## How it showed

`audio-names-split-a-ladder`: rungs whose English sound was named "English high" and "English low" were said to differ in language.

## Cause

The [fix for mixed languages](mixed-fmp4-changes-language.md) compares names too, and reported both as the language. No document said so.

## Fix

`publish` gives the two names, and says what to do. The changelog has the upgrade step.

## Considered, and left

Ignoring names: only its name tells a commentary from the film's sound, and changing between those is worse than a ladder that isn't mixed.

## Test

`TestRungsInDifferentLanguagesAreNeverMixed` in internal/mix.

## Cost

Such rungs stay unmixed until they are published with one name.
