# What a new reader stumbled on

## The problem
The docs had just been cut to about half, by writers who knew the product, and nobody had followed the result. So a model that had never seen the project
read only the README, docs/ and what the programs print. It ran the demo in Chromium, a pilot on loopback, and the planning commands at a small size.
The systemd steps, real Wi-Fi and drills were not tried.

## What worked at once
The demo's clip played through its power cut with no stall, from 360 lines down to 54 and back. Publishing, the console, the loss of the leader, a revocation,
a backup and a restore went as written. The revocation was later than the backup, and held after the restore.

## The stumbles

| where | what happened | mended by |
| --- | --- | --- |
| The first pilot | Nothing lay between the demo and a fleet under systemd. The commands had to be gathered from four pages and `--help` | A trial of eight lines in deployment.md |
| Starting an access point | It failed for want of `--origin`. The docs said that commands read `ROADSIDE_ORIGIN`, and `ap.env` sets it, but only the unit passes it on | "The operator's commands", and the trial |
| The status | It was not a plain `settled`, since `aps add` had registered 200 GB. `1.1` and `switched` were not explained | The trial gives both sizes, and operations.md has the words |
| A revoked tablet that was found again | `enrol` refused the existing file, and the tablet took the new one only at a restart | A line in deployment.md |
| Describing the city | `aps.csv` had no columns, and the example imported made-up traffic | The columns, and `--gtfs` |
| `roadside sim night` | No command had made `night` or `next` | The example makes its city |
| `compare` | Its table calls ours `scatter`. `origin_load` was 0.66 where the origin had sent 0.36 | simulation.md names it, and says that neighbours count |
| One video under a second name | It was encoded again, though "the origin remembers a video's hash" | "A title's video" |
| Words | "Early" had no entry, "late" meant both overdue and not early, and "release" both titles and software | The glossary, and "later" in promises.md |

## Finding where a change goes

| change | guessed from the docs | in the source |
| --- | --- | --- |
| Down after 15 s, not 7 | `rollout` | Right: `SilentSeconds` |
| A new central setting | No row. `model`, `rollout/fleet`, `cli`, `tablet` | Too wide: `model/device`, and the device that uses it |
| A genre for each title | No row. `publish`, `model`, `tablet`, `play/passenger` | `model` was wrong: details are in `media/title` |

The last two now have rows in architecture.md.

## Left as it is
- The devices' programs could read `ROADSIDE_ORIGIN` too. But a tablet without `--origin` uses no cellular on purpose, and a stray variable would change that.
- A revoked tablet takes the full 7.5 s to refuse a new view, and says `context deadline exceeded` before the cause. Its look-up repeats after any failure.
- In a small city our tablet loses to `greedy` on our own placement. With the `small` example of scenarios.md and seeds 1 to 3, 12.7, 9.8 and 9.7% of chunks were late,
  against 12.1, 9.2 and 8.9%. With seed 1 ours also stalled 0.90%, and the best peer 0.18%. The cause was not looked for.
