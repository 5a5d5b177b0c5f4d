# A repeated `revoke` said that the name was unknown

Found by an independent test of the operator's commands, by a model.

## How it showed

The first answer to `credentials revoke` was lost. The name was revoked, and the command said that it was unknown.

## Cause

The receipt kept no answer, so the repeat looked for the name again, after its token had been removed.

## Fix

The answer is written with the revocation.

## Test

`TestARepeatedRevocationGetsTheFirstAnswer` in internal/origin.

## Cost

None.
