# The history answers another question than was asked

The limit was found by reading, and the others by independent tests of the commands. Each showed in its test before the fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| In India each day's export had 25 hours | The start was rounded down to the hour, and the end up | Both are rounded down. Rounding up or to the nearest would leave "the last ten minutes" empty, and so has to overlap somewhere | `TestDaysAddUpInAZoneWhoseMidnightIsWithinAnHour` |
| `--within 2s` gave 90 days | It was read only with `--at` | Alone, it counts back from now | `TestWithinAloneMeansUpToNow` |
| A time that the history had printed was refused | Seconds and the zone's abbreviation were not read | They are, and the abbreviation settles an hour that is repeated | `TestTheHistoryReadsTimesAsItPrintsThem` |
| A long stall was listed with a later start and a shorter wait | The limit counted reports, of which a stall has one every 15 s | It counts whole incidents, and reads further back until it has them | `TestALimitKeepsWholeIncidents` |
| `Harbour;=1+1;` was a formula in the viewing's and the tokens' exports | Only the history's export looked after semicolons | The one function that all exports call does | `TestEveryExportKeepsAPartAfterASemicolonFromBeingAFormula` |

**Cost.** Sums up to 18:30 no longer have the hour from 18:00, unless that is the only one or it is 18:30 now. A listing reads six more minutes of incidents.
