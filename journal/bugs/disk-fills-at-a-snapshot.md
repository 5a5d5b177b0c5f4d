# Two of etcd's writes ended the node on a full disk

Found by an independent test of the origin, by a model.

## How it showed

- `disk-fills-at-a-snapshot`: the disk filled just before etcd's hourly snapshot.
- `nearly-full-disk-ends-the-node-later`: 6 MiB were free when etcd made the next file of its log. The node ended a file later, with the disk cleared.

## Cause

The node looked at the free disk ten times a second, and relied on that alone. etcd panics if it can't save a snapshot. It tries to make the next file of its log once, and keeps the error until it needs the file.

## Fix

A failed write now stops etcd, and the node starts it again once there is room.

- The logger's panic for the snapshot is replaced: the goroutine that applies entries waits for the stop, and ends.
- The log's next file is watched for, and its failure is heard when it happens. The reserve is given up at 12 MiB, so that it seldom comes to that.
- A quota does not show as a lack of free disk. So after a failure the node tries an allocation before it starts etcd or makes a new reserve, and it stops etcd if a quota keeps the database from growing.
  The tests provoke the two failed writes with the free disk unchanged, as a quota would. No real quota was tried.

Letting the logger's panic return was not built: etcd would go on to release the log that the snapshot should have replaced.

## Test

`TestAWriteOfEtcdsThatFindsNoRoomEndsNoNode` in internal/origin.

## Cost

A tie to the text of two of etcd's messages, which that test holds.

## A later failure

On a busy machine the test of the next file of the log ended its process once: writes filled the present file while the node was still stopping in order. etcd is now stopped at once when it has no next file.
