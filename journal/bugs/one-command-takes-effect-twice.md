# A command took effect twice

Found by independent tests of the origin and of the operator's commands, by a model.

## How it showed

A command's answer was lost, somebody changed the same thing, and the command went on to the next node.
`one-command-takes-effect-twice`: a publish undid a later withdrawal. `repeated-withdraw-purges-a-later-publish` and
`repeated-purge-deletes-a-later-version`: an acknowledged version was deleted. `repeated-release-start-lifts-the-next-hold` and
`rollback-repeated-undoes-itself` did what they say. A revocation ended the credential that replaced it (`repeated-revoke-ends-a-later-credential`).
In `refused-change-has-happened` a node repeated its own write, which had
timed out, and answered 412 for a change that it had made.

## Cause

Nothing told a repeat from a new command. Titles had a count of changes, but clients took a 412 for somebody else's change, and tried again over the new count.

## Fix

A client names each request once, in `Idempotency-Key`. All copies share one receipt in etcd, and `Catalogue.Once` runs every command.
Each of its transactions rewrites the receipt on condition that it is unchanged, so a step commits once, and the first copy to end speaks for all.
A refusal, and a command with nothing to do, write the receipt too: otherwise a copy that came late would find something to do.
A command of several transactions keeps its progress there. Tokens are derived from the request's key, which is not stored, and the receipt's salt, so a repeat gets the same ones.

A 412 is now always another's change, and clients stop at it. The origin's own examination of a title no longer counts as a change.
A commanded placement is committed before it is acknowledged, where the leader could put that off for 5 s. `rollback` names its plan before it asks.

A receipt can't stop a command whose first copy is the late one. So a client first asks for a mark of the audit log, and sends that too. A command that comes over 2 s after its mark is refused if the
log has a later entry that it could undo. Since repeats are now harmless, the leader says that it is at work on a plan, and a client leaves a silent node after 30 s and not 10 minutes.

Numbering the attempts and refusing earlier ones was considered for tokens. It would still have issued them twice, and let a repeat void a later request's.

## Test

`TestEveryCommandTakesEffectOnce` loses the answer of every command in a table, which `TestTheTableOfRoutesIsWhole` checks against the routes, and repeats each late at every node.
Also `TestNoCommandThatFirstArrivesLateUndoesAChangeSince`, `TestALeaderThatIsAtWorkIsNotTakenForSilent` and `TestALateCopyOfARefusedOrNeedlessCommandDoesNothing` in internal/fleet, and `TestAChangeWhoseWriteTimedOutIsNotRefusedForItsOwnSake` and
`TestEachBatchOfTokensIsIssuedOnceThoughEveryWriteTimesOut` in internal/origin.

## Cost

One more request for each command but a title's, one more read of etcd, a write for each refusal, and a receipt for a week. A transaction holds 123 changes where it held 127, and 4 pages of sites where it held 8.
Of two people who change one title at once, one gets an error. A node of an earlier release ignores the header, and a restore forgets receipts.
