# A new leader said that an ended repair had begun again

**How it showed.** `TestUpgrade` failed once: its last status said `early`, after one that said `done`, with no copy missing. That town alone restarts its origin nodes after the repair.
My first guess was the status's new survey, which may be a second old. It was wrong.

**Cause.** How far a repair had got was only in the leader's memory. A new leader began at "no stage", and said `early` until the fleet had been quiet for 4 s and the planner had found nothing.
The metric `repair_urgent` was 1 meanwhile, and a shortfall was hidden.

**Options.** A new leader could take the last one's word, and ask the planner nothing. But it would not know of the slow sites that were let off, or the chunks that the origin had denied.
A stage called `checking` would be true, but hides a shortfall as well.

**Fix.** A repair that has nothing to add saves its `Finding` with the active entry. That sends no order to any site. A new leader reports it until it has got as far itself, or has found work, and is not `settled` before.
`TestANewLeaderDoesNotSayThatARepairHasBegunAgain` failed for `grace`, `done` and `shortfall`.

**A changed test.** `firstPlacementOfALeaderThatHears` took a new leader's first commit for a placement. It now confirms each commit, and goes on until one has a placement, within the same 30 s.

**What a second reader found in the fix.** The last finding hid an early repair that was pending for a second loss, and left out the copies that exempt sites lack. Both are mended, with tests.
A new leader still doesn't know which sites were let off. It asks them once more, and says `early` meanwhile, which is then true.
