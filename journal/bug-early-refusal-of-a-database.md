# An early refusal of a database met a data race in etcd

Found by the race detector in `TestDamageIsNotPassedOnToANodeThatFellFarBehind`, on a busy machine.

## How it showed

`exactReadCloser.Close` read the count of bytes while `Read` wrote it, in etcd's sender of snapshots.

## Cause

etcd 3.7.4 closes the database's reader when the transfer ends, without waiting for the goroutine that reads it. With etcd's transport alone, two things showed the race: an answer that comes before the body is sent, and a stop of the sender in mid-transfer. A node gave such an answer whenever it could not confirm the link. The count only chooses the error of a transfer that has already failed.

## Fix

A node reads a peer's database to its end before it refuses it. A stop in mid-transfer can still show the race, which only a change in etcd can end.

## Test

`TestADatabaseIsReadToItsEndBeforeItIsRefused` in internal/origin/member.

## Cost

A refused database crosses the network whole.
