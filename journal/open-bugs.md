# Leads on open bugs

[The known issues](../docs/known-issues.md) list all open bugs that have a test.

## Leads that nobody has followed

Each was seen once or twice, or only read, by an independent test, by a model.

- **Origin.** A node's own reads, as for a plan, are called off when a peer's copy comes first, so they don't report a sector that takes over a second to fail. Clients' reads and the scrubber do.
  A lone node whose disk only hangs logs that no node has a good copy. A first start on an outside etcd can log a passing error that advises a salvage.
  A republish must read 256 chunks in 15 s, which a disk of under 50 MB/s may never do.
  A lone partner answers no lookups while both other nodes are away, and the manual can be read as if it did.
- **Access points.** After a restore to one node, sites that still list three took 10 to 58 s to settle.
- **Buckets.** Each key whose delete got a 5xx is retired for good, so years of purges on a throttling bucket [pile up records](bugs/s3-slowdown-stops-a-purge.md).
  A lone node with its own etcd and a bucket [doesn't notice](bugs/salvage-takes-a-stopped-clusters-bucket.md#cost) a copy of its folder from its last 2 s.

## Leads that came to nothing

- **A node said `HEALED` with all its reads hung**, once, in a test. [A signal ends that test's hang](bugs/crowd-at-hung-sector-healed-but-reads-nothing.md#a-failure-on-a-busy-machine).
- **A revoked operator got 503, and not 403.** It repeats on real processes while the node's two peers are paused, with 403 before and after, and the operator is never let in. A credential that another node has just issued looks revoked too, so a node that can't catch up must not say 403.
- **A restored origin took 80 to 105 s to settle, with unregistered access points calling.** With four registered sites and six such callers, it settled in 8 s. It took 65 s, and 85 s with a new title, only when a registered site was off, and as long with no callers: that site was [`reconnecting` for 35 s](../docs/rollout.md#who-is-down), and each placement then took 20 s to settle. The first test's script is lost, so that may not have been its cause.
- **A list with no final line end and an empty last date is refused.** Its bytes are those of a list that was [cut just before that date](bugs/release-list-cut-in-mid-row.md), which would publish an embargoed title. It stays refused, and the message says to write `none`.
- **`check` forgets a site's number at each boot.** The third promise lets a disk that was rolled back serve its old number, and a history can't tell that from a restart.
- **Spare offers, and waits that end by leaving range, reach no history.** True, by the code, and now among the check's limits. No wrong verdict on a record follows. Judging spare offers would take a new event for each chunk that is pulled or evicted.
- **A full disk makes ffmpeg skip chunks.** [Fixed before](bugs/capped-tablet-makes-ffmpeg-skip.md). With the disk full for 25 s, it decoded all 720 frames, and 60 s were counted.
- **Filler spoils MPEG-TS or WebVTT with `#EXT-X-MAP`.** Filler goes by the init section's format. ffmpeg decoded all 480 frames of such MPEG-TS across a gap of 95 s, and `TestSubtitlesGetNoFillerAndAreNoViewing` has the WebVTT.
- **A paused mpv skips after a restart, 5 minutes on.** [Fixed before](bugs/paused-player-skips-after-restart.md). Paused for 400 s after a kill of the tablet, it left nothing out.
- **A repair that ended `done` beside a tiny disk, and a site that returned during a rollback.** The first is the documented exemption, and the second did not repeat. [Both are with the fleet's leads](leads-fleet.md).
- **`/v1/lines` takes the direction "2".** True, and no wrong route follows. A tablet refuses that direction with 400, names both ways in a 422 if it is given 0 or none, and takes the way by `towards`. `roadside lines` passes a timetable's `direction_id` on, so a refusal would lose a whole timetable for one such trip.
- **A leader in 1970 saves a deadline by that clock.** True. The next leader, with a right clock, ended a release of one hour at once, and had caught up and settled 96 s later. That is [as documented](../docs/rollout.md#clocks): it looks like an outage, and costs time only.
- **`release start --deadline` was refused after a restart of the origin.** It repeats while no access point has called: "most access points are out of reach". The hold stays, and the command worked once one had.
- **`aps add` exits 1 over sites with unused tokens.** Only at the 65th run, which is the documented limit. The sites are registered, the message names `--replace`, and after `aps tokens --replace` it works again.
- **A full node gives 503 to a device that has enrolled again.** True, if that was after the disk filled, and a node with room served it. The full node's [own list may refuse a caller](bugs/full-node-serves-by-an-older-list.md), and it counts as down. Letting a peer overrule that list was not tried, since it may have revocations from before a restore. The manual now says so.
- **A newer `publish` gets `"stamp" is unknown` from an origin of 1d9dda6.** True. It exits 1, and nothing is published. The changelog's first step is to upgrade the origin nodes before anything else. The message is the older node's, and names no remedy.
