# Three seconds of read errors stopped the origin for good

Found by an independent fault test.

Two nodes of three started while their storage still failed reads, as an array that comes up late does. No byte was damaged. All three stayed up and stopped, and advised salvaging the third, which lacked an acknowledged title. A plain restart of the two was enough, but nothing said so.

Any failure to read etcd's files counted as damage. A damaged node never reads them again, since it means to catch up from a majority, and there was none. The database's reader also hid the error behind "both its headers are damaged".

A node now remembers whether its finding rested on an error of the disk. While it has nobody to catch up from, it inspects its files twice a second, as a start does, and takes the finding back once they pass. That is as safe as the restart that it stands for. With a majority at hand it still catches up at once.

`TestNodesWhoseReadsFailedForAWhileGoOnWithNoRestart` has the log and the database, and both failed before.
