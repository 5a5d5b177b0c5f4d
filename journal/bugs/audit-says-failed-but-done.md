# The audit log misreported the leader's commands

Found by independent tests of the operator's commands, by a model.

## How it showed

`audit-says-failed-but-done`: a registration whose write timed out was logged as failed, and had happened.
`head-request-enters-audit-log`: reads were logged as changes. `audit-name-leaves-out-commands`: `audit NAME` lacked forecasts and sites.

## Cause

The entry was written before the command, and its outcome afterwards, from the error. Whatever was no GET counted as a command, and none named its objects.

## Fix

The entry is written in the command's own transactions, or with the receipt of its refusal, after which no copy can commit. Only commands are logged, and a dry run is none.
An entry has the titles and sites that its command names, up to 400 kB of them.

## Test

`TestEveryCommandTakesEffectOnce`, `TestADeposedLeaderAnswersNoRoute`, `TestReadsStayOutOfTheAuditLog` and `TestTheAuditLogNamesWhoChangedWhat` in internal/fleet.

## Cost

A command that got a 503 and did nothing leaves no entry. A command takes one write where it took three.
