# A node that only serves never started beside an outside etcd

Found by an independent fault test, by a model.

## How it showed

Its `/readyz` said "key is not provided" for good.

## Cause

A voting node passed its read on with an empty key, and the real one in an option. The wrapper that adds `roadside/` refuses an empty key first.

## Fix

It passes the key.

## Test

`TestEachMixPublishesPlaysPurgesBacksUpAndRestores`.

## Cost

None.
