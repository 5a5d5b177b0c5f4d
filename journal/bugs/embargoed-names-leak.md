# Monitors and leases showed the names of embargoed titles

Reading the changelog found the first, and [a check of the embargo](../embargo-check.md) the second.

| who | saw | now | test |
| --- | --- | --- | --- |
| a monitor, such as Prometheus | Each name, in the titles, the copies and the status | Such a title is unknown to it. The status counts it, without the name | `TestAMonitorReadsNoEmbargoedTitlesName`, `TestAMonitorsStatusCountsAnEmbargoedTitleAndDoesNotNameIt` |
| a monitor, as an independent test then found | A postponed title in the viewing time | Its rows lose their name. Leaving them out would make a monitor's sums wrong | `TestAMonitorsViewingTimeNamesNoPostponedTitle`, of the new function alone |
| a tablet with a lease | A hash of each name, to try guesses against | The hash covers the manifest too, which only a holder who had it open knows | `TestChangesDoNotNameAnEmbargoedTitle` |

Leaving those hashes out would have had every tablet fetch the whole catalogue at each postponement. That now happens only when an embargoed version replaces an open one, and for tablets of the previous release.

A look-up still says "not yet licensed" for a name that is guessed, which the page needs. An old list can be had by its hash, but only those who were given that list know the hash.
A monitor still reads the status, viewing time and vehicles' names: the console needs them, and is what the role is for.
