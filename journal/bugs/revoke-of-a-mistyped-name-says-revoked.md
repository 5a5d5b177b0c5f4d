# Revoking a mistyped name looked like success

Found by an independent test of the operator's tools, by a model.

## How it showed

`revoke-of-a-mistyped-name-says-revoked`: `credentials revoke tablet Bus-17` said "revoked", and `bus-17` played on.

## Cause

Any name can be revoked, and nothing said whether it had meant anything.

## Fix

The answer says if the origin knew of no credential or token of the name. The command then exits 1, and doesn't print "revoked".

- Our first fix only printed a warning. A script that reports a theft reads the exit status, and so still took the typo for success.
- To refuse the revocation would be unsafe: a restore, or `credentials issue`, leaves real credentials off the record. So the name is barred in any case, and `--unrecorded` only changes the exit status.
- To fail only for a name that is close to a known one would be a guess.

## Test

`TestRevokingAnUnknownNameSaysSo` in internal/keep/origin, and `TestRevokingAMistypedNameFails` in internal/cli.

## Cost

One more key in the answer. A name that only ever had a token leaves no trace when it is revoked, so revoking it a second time exits 1.
