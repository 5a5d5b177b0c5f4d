# A deposed leader answered, and a revoked operator was obeyed

Found by independent tests of the origin and of keys, by a model.

## How it showed

A leader was paused until another had taken over. It then gave old sites (`paused-leader-answers-stale`) and old viewing time
(`deposed-leader-gives-old-viewing-time`), and acknowledged a hold that did not exist (`deposed-leader-drops-hold`).
A revoked operator got tokens by sending a body late (`revoked-operator-finishes-open-request`), or through a node that lagged (`revoked-operator-acts-through-paused-node`).

## Cause

Reads, refusals and commands with nothing to change were answered from the term's memory. The caller was checked once, before the body, against a mirror.

## Fix

Two guards are conditions of every step of a command: the record of the caller's serial is unchanged, and the term's claim stands. A command always makes a step.
A read is worked out first, and then confirmed by a transaction with the same guards. A node that passes a request on passes the serial too. A look-up checks its caller again once it has caught up.

An empty transaction was the first idea for a confirmation. etcd judges one that has no operations by its own copy, with no majority, so it proves nothing.
The leader's check before it deletes a blob was such a transaction, and now has a read in it.

## Test

`TestADeposedLeaderAnswersNoRoute` and `TestNoRouteObeysACallerWhoIsRevokedBeforeTheBody` in internal/fleet go through the table of all routes.
`TestAWriteThatARevocationOvertakesChangesNothing` is in internal/origin.

## Cost

Each of the leader's reads, and each `missing` and claim of a publisher, takes one more round trip to a majority. A leader with no majority no longer lists access points in its last 3 s.
If an operator is revoked while a plan is made for them, the leader begins a new term.
