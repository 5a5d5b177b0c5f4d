# A list of sites reset what it did not state

Found by an independent test of site lists, by a model.

## How it showed

`aps-list-resets-backhaul`: a newer list of names and positions set every registered backhaul to 20 Mbps and every disk to 200 GB, and made up new districts. `aps add NAME`, which brings back a retired site, did the same.

## Cause

Defaults were filled in as the rows were read, before the rows were matched with the registered sites.

## Fix

A row keeps "not stated" until it is matched. A site then has what the list states, or else what a flag gives, or else what it had. Only a new site gets the defaults. `load` is as before: a scenario describes its sites whole.

## Test

`TestASiteChangesOnlyInWhatIsStated` in internal/cli.

## Cost

`aps add NAME` reads the list of access points first. A new site in a list without districts is in "other", if the registered ones have theirs.
