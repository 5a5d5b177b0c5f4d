# A long outage drops its oldest reports

**Found by** an independent fault test. Of 504 refusals to 36 buses in an outage of 150 s, the history had half. Some 30 were gone with no word, and the others were counted as left out.

**Cause.** A site kept its last 256 reports. And the credit that bounds a faulty tablet took a backlog, which comes all at once, for a flood.

**Fix.** A site keeps 8,192, and names the time of any that it drops. A report that has waited for over 45 s draws on a second credit, of an hour. An overdraft on the one credit was my first thought, but the debt would have cut the reports that follow. A backlog beyond the hour is named as missing. What is older than five minutes stays out of the live figures.

**Tests.** `TestASiteKeepsALongOutagesReportsAndAllCount`, `TestASiteWithNoRoomNamesTheTimeOfWhatItDrops` and `TestABacklogCountsInFullAndTakesNothingFromThePresent`.

**Cost.** A faulty tablet that lies about its reports' ages can add twice as much to the history as before.
