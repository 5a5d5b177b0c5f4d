# A start waited for an index that hung

Found by the test that [spoils each kind of file](../disk-kinds.md): the node served nothing for over a minute.

## Cause

A start opened `index/` or `bucket-index/` before it served, and gave that a minute. Only then did it turn to an index in memory.

## Fix

After 5 s, an index in memory stands in, and the saved one takes its place as soon as it opens. On disks no survey ends with a stand-in, so nothing is deleted or called absent on its word. With a bucket, a search that spans a change of index gives 503. An index that has failed there is now closed beside the requests, and no longer under their lock.

A shorter wait alone would put a large index into memory for good on a disk that is only slow. To serve only through peers would not help a lone node. A backup and a restore still wait for the saved index.

## Cost

None if the index opens in 5 s. Otherwise the packs that the stand-in was given are read twice. A stop still waits for an opening that hangs, until that is given up.

## Tests

`TestALoneNodeServesWhileItsIndexHangsAtItsStart` in test/disks, which failed before. The test of each kind now also starts a voter without each file of either index.
