# One site counted as three takers of a report

**Found by** an independent test of the history. A parked bus with a silent modem refused five players at a site that was cut off. The site was killed 150 s later, and the history had none, and named nothing.

**Cause.** Each try of cellular had the report sent again, to the same site. The tablet counted each time as a taker, and dropped it at the third.

**Fix.** Takers are different sites. The origin is none, since its answer asks for the report again.

**Test.** `TestOnlyDifferentSitesCountAsTakers`.

**Cost.** Such a bus repeats its reports every 45 s. [Some limits stay](../reports-confirmed.md#what-stays-open).
