# A late token undid a revocation that came after its check

Read in the code, and then shown by a test, by a model. It is fixed.

## How it showed

A node checked that a `token` command was not late, and was held up before its write. The name was revoked meanwhile, and the write then gave it a token.
A list of names was checked once, however long its steps took. A held-up `revoke` had no condition on the name's tokens either.

## Fix

Each step reads its conditions from the mirror, then checks the log, then writes. So a change is either in the log that it checked, or fails a condition, and the next attempt checks again.
The conditions are each name's token and serial. The command remembers how far it has read the log, so a long list reads each entry once.

| condition | why not, or why |
| --- | --- |
| The log has no new entry | Any enrolment in the city would spoil the write |
| No revocation in the range of the step's names | One condition, but a run of other revocations could starve a list |
| **Each name's token and serial** | Exact. A step has 61 names, where it had 122 |

## A run of tokens

Whoever keeps getting tokens for a name must not fend off its revocation. So a revocation that has lost one race within its 2 s drops the condition on tokens.
At first that second write, if it was held up, voided any token that was given meanwhile. A name's further tokens now write a key once in 2 s, and the revocation keeps a condition on that.
So it voids only tokens within 2 s of one that came before its check. `TestARevocationWhoseSecondWriteIsHeldUpVoidsNoLaterToken` shows it.

## Test

`TestALateCommandUndoesNothingThatCameBetweenItsCheckAndItsWrite` and `TestARunOfTokensDoesNotFendOffARevocation` in internal/origin.
