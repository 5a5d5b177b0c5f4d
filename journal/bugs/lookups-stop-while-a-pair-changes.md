# Lookups stopped if a partner failed while the pair was made or ended

Found by the trials of the pair, by a model.

## How it showed

In 2 of 10 swaps, in which one node was cut off and then a partner in its place, no node answered lookups until the partner returned.

## Cause

Only a sealed node answered with no majority. One that had promised, or was leaving, still shut the third out.

## Fix

Two nodes of three that have forgotten nothing have every acknowledged write between them, and so in the newer of their logs. If a pair keeps them apart, the one with the newer log answers,
except for the keys that its unapplied entries name. The search now cuts a node off at every stage of a pair, and requires that one of the others answers, and that none answers without every title.
It catches three more planted bugs.

If the third has restarted and not yet caught up, its log shows nothing, and only a sealed node answers. Writes still wait for the partner: see [the argument](../origin-rollback.md#a-partner-fails-as-the-third-returns).

## Test

`TestLookupsGoOnIfAPartnerFailsWhileThePairIsEnded` in internal/origin, and `TestSearch` in internal/origin/member/admit.

`TestWithItsPartnerAwayANodeAnswersNoCallerWhoseRevocationIsInDoubt` failed 2 of 24 runs before this change, by its own error. Its link broke inside the message with the revocation,
which etcd writes in parts, so that nothing was in doubt. The link now breaks after that message, and the test checks that the entry was logged.

## Cost

In that state each batch of lookups has the other node read its log, which takes about 0.2 s.
