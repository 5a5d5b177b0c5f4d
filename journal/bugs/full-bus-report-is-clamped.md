# A full bus's report was cut to one passenger's hour

**Found by** an independent test of the history. With no fault, 36 seats played for 170 s between sites. The box counted 7,776 s, and the history had 4,752 and named nothing.

**Cause.** `Report.Tidy` cut each figure at 3,600, and told nobody. Behind that, a fresh report had at most five minutes' credit, however long it covered, and only a backlog's cut was named.

**Fix.** Only the board's credit cuts a report now, and every cut is named. `Tidy`'s bound is twice what any vehicle has credit for. A report that covers over 90 s draws on the backlog's hour.

**Test.** `TestAFullVehiclesLongReportCountsInFullOrSaysThatItIsCut` and `TestATimelyReportThatIsCutSaysSo`.

**Cost.** A faulty tablet's vehicle is named as missing for as long as it overclaims. A long report counts whole in the present five minutes' figures. Sites and nodes of release 6 still cut at 3,600.
