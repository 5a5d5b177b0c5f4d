# A start waits for an index that hangs

Open. Found by the test that [spoils each kind of file](disk-kinds.md): the node served nothing for over a minute.

## Cause

A start opens the index before it serves, and gives that a minute. Only then does it turn to an index in memory.

## What a fix needs

None has been tried. A shorter wait would put a large index into memory on a disk that is only slow. The node should instead serve through its peers while the index opens, as it does during a survey.

## Test

`TestKnownIssueAStartWaitsForAnIndexThatHangs` in test/disks shows the first 15 s, for `index/`.
