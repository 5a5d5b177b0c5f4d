# An idle site admitted relays for 7 s after its backhaul had failed

Found by [the seventh independent check](../seventh-check.md).

## How it showed

The site promised a relay, and withdrew it 3 s later.

## Cause

Until a round trip has gone unanswered, such a site has seen just what a sound one has. The verdict came before any.

## Fix

The pull starts at once, as before. If nothing has come for viewers in the last 0.15 s, the verdict waits for the pull's first answer, or any other. It is a refusal if none has come after 0.75 s,
and the test of the origin has lagged too. That leaves time to pass over one paused node.

| option | why not |
| --- | --- |
| Test the link before the pull | A request more at the origin, and a round trip more for each first chunk |
| Test it at each hello | 60,000 vehicles would add thousands of requests a second, and the first ask follows the hello by 10 ms |
| Refuse after 0.1 s | One paused node, or a busy processor, looks the same by then |

None of these was built.

## Cost

Such a verdict takes a round trip of the backhaul. The chunk comes no later. In test/outside with 30 s of faults, on a busy machine, the verdicts' p99 was 61 to 68 ms in four runs, against 31 in one before.
Their median was 7 to 10 ms, against 7. In the run that was counted, 8 of 7,966 took over 0.1 s, against none.

## What is left

The test lags after eight round trips, and at least 0.65 s, since it may need a new connection. With a round trip of over 60 ms that is after the verdict is due, so there the relay is still admitted.
Any link can also fail just after the verdict.

Refusing on silence alone was tried, in virtual time. It ended the wrong admission, and a sound link with a round trip of 0.4 s still gave 8 relays of 8, asked 4 s apart. But one of 0.8 s gave none of 8, where it now gives all.
Refusing on silence only below some round trip was not built. It would move the limit and not end it, and refuse the first relay wherever a new connection takes over 750 ms.

The tablet doesn't depend on the withdrawal: it turns to cellular at the chunk's last call, whatever was promised. `TestAViewStartsInTimeWhateverItsAccessPointLeavesUnanswered` shows that.

## Test

`TestARelayIsRefusedJustAfterTheBackhaulHasFailed` in internal/offer/ap.
