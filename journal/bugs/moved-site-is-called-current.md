# A site that was moved under a setting was called current

Found by an independent test of the operator's tools.

## How it showed

A paused site was put into a district that had a setting. `roadside devices` showed it as current.

## Cause

All sites shared one stamp, which only a change of settings moved.

## Fix

A site's stamp also counts its changes of district.

## Cost

A site's record has one more number, which the release before ignores.

## Test

`TestASiteThatIsMovedUnderASettingIsBehindUntilItHears`.
