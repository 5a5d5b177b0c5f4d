# A tablet that stopped forgot its unconfirmed reports

**Found by** an independent test of the history. A site that was cut off took a report of five refusals. The tablet and the site were restarted in order, and the history had none, and named nothing.

**Cause.** The tablet saved only the reports that nobody had taken.

**Fix.** It saves all that the leader has not confirmed. Those that were taken go after newer ones.

**Test.** `TestAStopKeepsTheReportsThatTheLeaderHasNotConfirmed`.

**Cost.** A report that a site took in a tablet's last seconds comes again at the next start. If the leader has changed or forgotten it by then, that vehicle's sums for those seconds are named as missing, though they were counted.
