# A new cluster couldn't lower a tablet's age limit

Found by an independent test of the core on real processes, by a model.

## How it showed

A cluster that had once been restored was lost, and founded anew with the same keys. Under its limit of 12, an old tablet played a film rated 18.

## Cause

The new cluster's stamps begin in the first era again, and the tablet went by stamps alone.

## Fix

Stamps only order what may be replayed. Settings that come with the tablet's own nonce were in force after it drew that, so they replace whatever it held then.
If others have come meanwhile, the stamps decide. The tablet also remembers the stamp that was overruled, so that a site which still has it can't bring it back.

## Cost

An origin that a restore has replaced, but that still answers, now gives its settings too with the views that it begins.
A tablet hears a new cluster's first settings only with a look-up or a lease, since a check-in has no nonce.

## Test

`TestAViewBeginsUnderItsOwnLookUpsSettingsWhateverTheirStamp` and `TestASiteBringsBackNoSettingsThatTheOriginHasOverruled`, which failed before, and `TestASlowLookUpTakesBackNoSettingsThatCameMeanwhile`, in tablet.
