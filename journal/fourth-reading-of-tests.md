# A fourth reading of the changed tests

**The problem.** The tablet's split, package `link`, the list by title and the last resort changed 173 test files, and 27 names of tests were gone. Somebody who changed none of them compared each declaration with its former self.
Where a test was gone or had a new set-up, the old one was put back and run, if it still compiled. That found more than reading did.

## Lost behaviour

| removed test | what it guarded | now |
| --- | --- | --- |
| `TestAPullThatCrawlsOnAnIdleLongPathGoesOnOverANewConnection` | A relay leaves a connection that crawls | It ran whole daemons, and failed unchanged: 9.95 s for a limit of 5, in three runs. `link` mends the usual cause, which is loss, but no other, and not at an origin of aa21c153 |
| `TestUploadsKeepTheQueueOfASlowUplinkShort` | Uploads find a slow uplink within 10 s, and recover | Its successor had a link that was slow from the start. One that slows after 5 s was noticed after 52 to 89 s, and the rests then grow to 15 minutes, or 90 on an idle site. The manual said 15 |

Both became known issues, with the old limits, and [were mended later](bugs/three-regressions-of-pace.md). Neither was mended here: each cure is a change of pace, which needs measuring on real links. A new test shows that the pace does follow, down and up.

## A queue that nobody bounded

No test of a whole site bounded the backhaul's queue any more. So we timed handshakes beside a fill, on a link that is configured as 20 Mbps and has a buffer of 2 s.
Fills that fell short of their budget took their sources for slow, and grew to 16, each with a window of its own. Now no further one begins while the path shows a queue.

| median queue in ms, one run of 40 s each on a busy machine | 20 Mbps | 15 | 5 | 5, at a round trip of 250 ms and not 30 |
| --- | --- | --- | --- | --- |
| before package `link` | 168 | 241 | 192 | 912 |
| with it | 95 | 916 | 1,599 | 691 |
| and this rule | 95 | 174 | 350 | 270 |

In three runs each, the rule cost fills nothing at 2% of loss, 2% of their rate at 120 ms with 0.5% lost, and 1 to 2% at 250 ms. Three windows still creep up on a slow link: the longest queue was 965 ms.

## Cover that was restored

| test | how it had been eased | now |
| --- | --- | --- |
| `TestTriageTakesACrowdAndTwoSignsOfTrouble` | Only a title with a last resort was tried | Both kinds are. On one warning the other insures itself, as it is meant to, and then asks for the full picture |
| `TestDevicesFollowTheModel` | A version that had been purged was not checked against a device that had heard only of its withdrawal | It is, unless a horizon has passed the purge. 3,000 histories pass |
| The tests of windows and of giving way on a long path | Their successor had a round trip of 30 ms | It also runs at their 250 ms |

## As strict as before

- **The tablet.** All changes are of names or of the way to a part. `TestAnAnswerThatTheListHasOvertakenBeginsNoView` is stricter, since it names the refusal.
- **The radio's queue** has the same rates and the same 80 ms, in package `link`. The tests of soundings and losses have successors there and in `budget_test.go`. Four flows that share a queue may make it 0.3 s long, where the old model of one download allowed 63 ms.
- **The list.** The embargo before a hand-back is checked by its outcome, in more cases, and not by a refusal. The model's leave for a version that is opened under the same stamp is needed: 2 histories of 3,000 fail without it.
  A refusal's proof lost its check of a sound serial, but its callers now ask only for a credential that is revoked.
- **Closed known issues** have ordinary tests with the same steps. That of a lost track's chunk asks for less, as [its entry](inventory.md) says.
- **ffmpeg.** A change of shape is in `TestASquareStaysSquareOnTheLargestCanvas`. The HDR tests are whole wherever ffmpeg has zscale.
- **The drill of planted bugs** waits longer, but has no check of time, and so only sees more.

## The promises

- The second now says that no *wrong* byte of a damaged chunk is sent, where none was. [That is tested](one-pass.md), and a tablet may now lose a part of a contact to it.
- The list names 10,000 purges for 30,000, but its horizon keeps all in force. The price is in the manual: a version that a restore lost ends at a horizon.
- A trial restore without `--trial` keeps its row and test.
