# One cut-off member of an outside etcd stopped the fleet

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`etcd-one-member-cut-off-stops-fleet`: with two of three members sound, 52 of 65 status requests failed, and nothing was placed.

## Cause

The client takes the members in turn. The lone one kept its connection and sat on every third call, and each such write ended the leader's term.

## Fix

Every call requires its member to have a leader, and a refusal for that goes to the next member.

## Test

`TestAMemberThatIsCutOffFailsNoCall` in internal/origin/outside.

## Cost

A second round trip for the calls that meet that member.
