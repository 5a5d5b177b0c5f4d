# "Connection lost" was a joining

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`log-leaving-is-read-as-joining`: a client that was in range for 40% of the time was imported with 100%.

## Cause

The stems `connect` and `assoc` were found, whatever stood beside them.

## Fix

A word that negates or ends a joining makes it a leaving.
That took "Roam to Lost Lane" for a leaving, as "Connected to Bus Stop" always had been. So a name that the list of access points has is taken out of the text first.
That first used the look-up for a log's names, which passes over all after a colon, so "Connection to Quay: lost" became a joining (`log-failure-after-a-colon-is-a-joining`, found by a test of the fix). Only a whole name is taken out now.

## Test

`TestAJoiningThatIsUndoneIsALeaving` and `TestAnAccessPointsNameSaysNothingOfTheEvent` in internal/importer.

## Cost

None. The words are English, and a list.
