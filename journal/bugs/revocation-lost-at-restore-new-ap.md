# An access point that a restored origin didn't know was left out of revocations

Found by an independent test of keys and revocation, by a model.

## How it showed

- `revocation-lost-at-restore-new-ap`: the only access point that knew of an operator's revocation had been added after the backup. A minute after the restore, that operator could take a backup.
- `unregistered-ap-serves-revoked-tablet`: such an access point relayed a new title to a tablet that was revoked after the restore.

## Cause

Revocations came only down the stream, which is refused to an access point that is not registered. So it learned neither new entries nor the new era, which is what makes it hand its own back.

## Fix

That refusal has its own status, 409. The agent then asks `POST /v1/agent/access` each heartbeat for the same news, and hands back what the restore undid.
That left out an access point whose credential the restored origin refuses, which [was mended later](refused-ap-hands-no-revocation-back.md).

## Test

`TestASiteThatARestoreForgotHandsBackRevocationsAndHearsNewOnes` in internal/fleet.

## Cost

A new route, and one small request every 2 s from each such access point. One of an earlier release behaves as before.
