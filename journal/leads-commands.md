# Leads on commands

| lead | outcome |
| --- | --- |
| Progress answers keep a client waiting on a hung leader | Real: they went on after the term had ended, and without limit. They now stop with the term, while the leader's lock is stuck, and after an hour. `TestALeaderDoesNotSayForEverThatItIsAtWork` |
| A long list of sites that resumes after a change of leader is not checked | Real: it brought back a site that had been retired in between. Every change of the roster is now checked when it gets its turn, as is a `load` that resumes at its forecasts. The refusal leaves the pages that were written. `TestALongListThatResumesUndoesNoChangeSince` |
| A late copy of `revoke` or `--replace`; `rollback` on a silent connection | [Already fixed](bug-one-command-takes-effect-twice.md) |
| Two `rotate` runs at once | [Already fixed](bug-two-rotates-split-the-keys.md) |
| Revocations on an access point's full disk | [Already fixed](bug-ap-killed-after-refusing-forgets.md) |
| A tablet with no cellular hands no revocations back | [Already fixed](bug-tablet-without-cellular-hands-no-revocation-back.md) |
| A killed `credentials enrol` blocks its retry | [Already fixed](bug-lost-enrolment-answer-shuts-out-ap.md) |
| A cross-site POST; control characters in `aps` | [Already fixed](bug-text-and-pages-reach-the-operator.md) |
| Unknown routes' errors are not JSON | [Already fixed](bug-unknown-route-is-not-json.md) |
| `TestAUselessTokenKeepsTheCredentialAndANewOneReplacesADamagedOne` failed once | A useless token was still pending when the credential was damaged, and its refusal didn't say that a new one is needed. It does now, and the test forces that order too |
