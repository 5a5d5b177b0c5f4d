# Revoking a mistyped name looked like success

Found by an independent test of the operator's tools, by a model.

## How it showed

`revoke-of-a-mistyped-name-says-revoked`: `credentials revoke tablet Bus-17` said "revoked", and `bus-17` played on.

## Cause

Any name can be revoked, and nothing said whether it had meant anything.

## Fix

The answer says if the origin knew of no credential or token of the name, and so does the command. It is not refused: a restore, or `credentials issue`, leaves real credentials off the record.

## Test

`TestRevokingAnUnknownNameSaysSo` in internal/origin.

## Cost

One more key in the answer.
