# A language carried over to a commentary

Found by an independent test of the fixes to viewing and publishing.

## How it showed

English, picked in one film, gave the English commentary of a German one, and not its dub.

## Cause

With no default sound in that language, the page took the first.

## Fix

It prefers one that the title lets players choose by themselves.

## Cost

None.

## Test

`TestALanguageCarriesOverToItsMainSoundAndADescriptionToADescription`, with one more choice.
