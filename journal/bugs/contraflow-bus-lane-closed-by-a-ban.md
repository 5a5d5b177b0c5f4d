# A ban on cars closed a contraflow bus lane

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`contraflow-bus-lane-closed-by-a-ban`: a street with `oneway:bus=no` or an opposite bus lane was imported one way.

## Cause

Only lane tags with a direction lifted a ban.

## Fix

Where buses are excepted from one-way traffic, only a ban on buses binds them.

## Test

`TestAlleysAndTagsForOneDirection` in internal/osm.

## Cost

None.
