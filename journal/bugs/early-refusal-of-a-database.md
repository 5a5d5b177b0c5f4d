# An early refusal of a database met a data race in etcd

Found by the race detector in `TestDamageIsNotPassedOnToANodeThatFellFarBehind`, on a busy machine.

## How it showed

`exactReadCloser.Close` read the count of bytes while `Read` wrote it, in etcd's sender of snapshots.

## Cause

etcd 3.7.4 closes the database's reader when the transfer ends, without waiting for the goroutine that reads it. With etcd's transport alone, two things showed the race: an answer that comes before the body is sent, and a stop of the sender in mid-transfer. A node gave such an answer whenever it could not confirm the link. The count only chooses the error of a transfer that has already failed.

## Fix

A node reads a peer's database to its end before it refuses it.

A stop in mid-transfer still showed the race, and etcd 3.7.5 has the same code. The sender logs its failure just before it closes the database, so after a stop the logger keeps it there for good.
The HTTP transport closes the database once it has stopped reading. Waiting for the transfer before a stop was not built: it would keep a damaged or rolled-back node voting.

## Test

`TestADatabaseIsReadToItsEndBeforeItIsRefused` and `TestAStopClosesNoDatabaseThatIsBeingRead` in internal/origin/member.

## Cost

A refused database crosses the network whole. A stop in mid-transfer leaves one goroutine, and the memory of that run of etcd, until the process ends.
