# What was done at a trial restore reached the real cluster

Found by independent fault tests, by models.

## How it showed

| at the trial | in service |
| --- | --- |
| An operator was enrolled, and then revoked | That operator purged a film |
| The keys were rotated | A tablet that passed its site refused every real one |
| A cap of 1 MB was set | Such a tablet played nothing over cellular |
| A placement was made | It never took a placed copy again |
| Nothing | It gave its viewing time to the trial |
| The tablets' credential was revoked | A serving node brought that along, and barred the fleet |
| A tablet began a view there | It went on playing a film that the real origin had purged |

## Cause

The trial had the real keys, and only the list of what is withheld named a cluster.

## Fix

[A trial has unrelated keys](../trial-keys.md).

## Test

`TestNothingThatIsDoneAtATrialReachesTheRealOrigin` and its neighbours in internal/keep/origin. On real processes, the first six failed on the last release and pass now.

## Cost

A trial's nodes, commands and devices need its own files.
