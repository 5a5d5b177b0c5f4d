# A full node said that objects were lost

Found by an independent test of the origin, by a model.

## How it showed

`full-node-says-objects-are-lost`: the leader had 100 MiB free, and a title was published to the other two. The status said that no node had it, and asked for it to be published again.

## Cause

A heal had one count, for what it could not fetch and for what it could not store.

## Fix

It counts the two apart. Only the first is `MISSING`. For the second, the status gives the store's own error. The metric `missing_objects` has both, so its alert still fires.
A store's failure ends the fetching for up to 128 titles, so an object among those that is really lost is `MISSING` only at the other nodes, until this one has room.

## Test

`TestANodeWithNoRoomNamesItsDiskAndCallsNothingMissing` in internal/origin.

## Cost

None.
