# A paused node doubles a site's bytes

**Found by** an independent fault test. A site had sent 50.3 MB, and after a follower's pause the history had 100.6.

**Cause.** The node passed on the old counters that had waited in its socket, and the leader took a lower figure for a restart.

**Fix.** A counter names its process and that one's uptime. The leader keeps the highest of each of a site's last three processes, so order does not matter. Where it can't know what was sent, as before a restart, it names that site and time as missing. For a site of release 6, one stream stands for one process.

**Tests.** `TestASitesBytesCountOnceInWhateverOrderItsCountersCome` and `TestASitesRestartNamesTheTimeWhoseBytesAreNotKnown`.

**Cost.** Every beat's counter goes to the leader, and not one in five, so that a gap needs a lead of seconds only. [The design](../reports-confirmed.md#the-cost) has the figures.
