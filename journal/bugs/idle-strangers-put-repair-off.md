# Idle connections put repair off

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`idle-strangers-put-repair-off`: 91 s after it was killed, a site was still `reconnecting`.

## Cause
Each idle connection that a newcomer displaced counted as a host turned away, and ten hosts cast doubt on every silent site.

## Fix
A connection that dawdles is no access point's, and does not count: one with no whole hello after a quarter of a second of listening, or no request 3 s after the answer to it.
The first fix asked only for a byte, so an unfinished handshake still counted.

## Test
`TestACallerThatDawdlesBeforeItsRequestIsNotNamedWhenItLosesItsPlace` in `internal/wire`.

## Cost
An atomic operation for each read, write and request. Strangers who displace each other's handshakes within 3 s would displace a slow access point's too, so that still counts as the origin's fault, for up to 5 minutes.

## Tried and left
I took out the rule that ten hosts which are turned away cast doubt on every silent site. A dead site was then found within 10 s among strangers. But a site that was silent while a node was short of room was called down after 7 s,
which `TestSilenceProvesNothingWhileANodeIsHardOfHearing` forbids. The two tests give the leader the same input: a handshake that is displaced has shown no name, so a stranger looks just like the site at a new address. The rule stays.
