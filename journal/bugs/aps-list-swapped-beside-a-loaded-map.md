# A list was judged only against itself

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`aps-list-swapped-beside-a-loaded-map`: two sites with swapped axes were registered 10,000 km away. From a lead: the API took a backhaul of 1e308.

## Cause

A list's positions were not compared with the registered ones, and the origin had no upper limit on a backhaul.

## Fix

A position that is swapped, or over 200 km from every registered one, refuses the list. The origin has a list's limit of 1e9 Mbps.

## Test

`TestAListWithSwappedAxesIsRefusedBesideTheRegistered` in internal/importer, and `TestABackhaulBeyondAnyLinkIsRefused` in internal/fleet.

## Cost

The first site of a distant region is added by itself.
