# A node that had been sent a database stood still until somebody wrote

Seen in the project's own tests, which had been given a writer to get past it.

## How it showed

Without that writer, a learner was still catching up after 90 s in one of a few runs. In a real cluster the leader of the fleet writes twice a second, which hides it while there is one.

## Cause

etcd does not raise its count of applied entries when it takes a database. It then seems over 5,000 entries behind, and refuses its own proposals, among them the one that makes it ready.

## Fix

The sender proposes an empty write when it vouches for the database. The tests' writer is gone.

## Test

`TestADatabaseThatIsSentIsFollowedByAnEntry` in internal/origin/member.

## Cost

One entry for each transfer, and up to a second if there is no majority without the receiver.
