# A site's name in a log was read as the event

Found by an independent test of the clients, by a model.

## How it showed

"Roamed from Mill Lane to Christopher Street" and "Joined Bus Stop 4" were leavings, so those sites got no contacts.

## Cause

Only the first name was taken out of the text, and only straight after a preposition.

## Fix

Every listed name is taken out, wherever it stands. One that is the whole text stays, as does a single word of events, such as "Stop", that follows no preposition.

## Test

`TestANameMayStandAnywhereInAnEvent` in internal/importer.

## Cost

Each distinct text is looked up at each of its words.
