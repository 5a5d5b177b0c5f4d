# Leads on commands

| lead | outcome |
| --- | --- |
| Progress answers keep a client waiting on a hung leader | Real: they went on after the term had ended, and without limit. They now stop with the term, while the leader's lock is stuck, and after an hour. `TestALeaderDoesNotSayForEverThatItIsAtWork` |
| A long list of sites that resumes after a change of leader is not checked | Real: it brought back a site that had been retired in between. Every change of the roster is now checked when it gets its turn, as is a `load` that resumes at its forecasts. The refusal leaves the pages that were written. `TestALongListThatResumesUndoesNoChangeSince` |
| A late copy of `revoke` or `--replace`; `rollback` on a silent connection | [Already fixed](bugs/one-command-takes-effect-twice.md) |
| Two `rotate` runs at once | [Already fixed](bugs/two-rotates-split-the-keys.md) |
| Revocations on an access point's full disk | [Already fixed](bugs/ap-killed-after-refusing-forgets.md) |
| A tablet with no cellular hands no revocations back | [Already fixed](bugs/tablet-without-cellular-hands-no-revocation-back.md) |
| A killed `credentials enrol` blocks its retry | [Already fixed](bugs/lost-enrolment-answer-shuts-out-ap.md) |
| A cross-site POST; control characters in `aps` | [Already fixed](bugs/text-and-pages-reach-the-operator.md) |
| Unknown routes' errors are not JSON | [Already fixed](bugs/unknown-route-is-not-json.md) |
| `TestAUselessTokenKeepsTheCredentialAndANewOneReplacesADamagedOne` failed once | A useless token was still pending when the credential was damaged, and its refusal didn't say that a new one is needed. It does now, and the test forces that order too |

## Late commands of several transactions

A command may also be held up on its way, until somebody has changed the same thing. To guard against that, first `GET /v1/audit/mark`, and send its text in the header
`Roadside-Seen`. If the command then arrives over 2 s after the mark, and could undo a change that was made since, it gets 412.
Tokens and revocations are checked again at each write, so a long list may get its 412 with the first names done.
`POST /v1/aps` writes whole sites, so it has no such 2 s: take its mark before you read them.
A long list of sites is written in parts. If it is cut short, its repeat is checked again, and a 412 then leaves the parts that are written.
If a hold begins while the end of the last one is being planned, that plan goes out and the new hold stands. The audit log then has the earlier command as a `replan`.
If forecasts are set between the parts of a `load`, they stand, and the `load` gets 412.
