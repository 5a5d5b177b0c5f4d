# A revocation that was handed back was not in the audit log

Found by an independent test of the operator's tools, by a model.

## How it showed

After a restore, a withdrawal that came back had a `reinstate` entry. A revocation held, and had none, so nothing said why a tablet was refused.

## Cause

`Credentials.Reinstate` wrote no entry.

## Fix

Each of its transactions logs the names that it revokes, and apart from those the names whose earlier credentials it ends.

## Test

`TestWhatIsHandedBackOfCredentialsIsLoggedOnce` in internal/keep/origin.

## Cost

Up to two entries for each 30 names.
