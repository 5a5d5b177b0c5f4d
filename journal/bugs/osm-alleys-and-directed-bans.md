# Alleys were dropped, and bans of one direction ignored

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`osm-alleys-and-directed-bans`: alleys, bus roads and a contraflow of two lanes were lost, and a closed direction was kept.

## Cause

Every `service` but `bus` was a yard, a list of lanes was compared whole, and no `:forward` or `:backward` ban was read.

## Fix

Yards are listed, lanes are split, and the most specific tag of each direction counts.

## Test

`TestAlleysAndTagsForOneDirection` in internal/osm.

## Cost

A map with alleys gives more roads, and so other made-up traffic.
