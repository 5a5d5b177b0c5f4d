# The third node can't take a partner's place (not fixed)

Found by an independent test of the origin, by a model.

## How it showed
`third-cannot-replace-a-partner`: one node of three was away, and a partner failed as it returned. With two sound nodes connected, a publish was still refused after 48 s.

## Cause
The rule that keeps a rolled-back disk from forming a majority. [origin-rollback.md](../origin-rollback.md#a-partner-fails-as-the-third-returns) argues that no rule has both this and a free restart.

## Fix
None. A model that had not written the argument checked it, and it stands. So the safe rule is kept, and writes are refused until the partner is back.

## Test
`TestKnownIssueTheThirdCannotReplaceAPartner`, which expects the failure.

## Cost
An outage of writes, in that order of faults.
