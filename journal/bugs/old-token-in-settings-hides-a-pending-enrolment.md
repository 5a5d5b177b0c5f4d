# A used token in the settings hid an enrolment that was under way

Found by an independent test of the fixes to enrolment, by a model.

## How it showed

`old-token-in-settings-hides-a-pending-enrolment`: an access point's answer to a new token was lost. Restarted with its usual settings, which still had its first token, it stayed shut out.

## Cause

The token in the settings came before the pending one, even if it had been used.

## Fix

Only a token that is new comes first.

## Test

`TestAnEnrolmentWhoseAnswerIsLostShutsNobodyOut` in internal/fleet.

## Cost

None.
