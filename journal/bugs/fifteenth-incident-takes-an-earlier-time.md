# A report's fifteenth incident took an earlier one's time

**Found by** an independent test of the history. After 14 incidents out of range, a search from 20 s before three more refusals found none, and named nothing.

**Cause.** A tablet made a report only when it could send one. Once that had no room, later incidents joined the last of their kind.

**Fix.** At 11 incidents it makes the report, and keeps it in the outbox.

**Test.** `TestEachIncidentOfALongSilenceKeepsItsTime`.

**Cost.** Such reports leave one every 5 s. One that was made before the leader's term has its sums named as missing. The outbox takes 64, so after some 700 unheard incidents later ones still join the last.
