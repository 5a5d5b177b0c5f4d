# The list of titles stayed wrong after a clock was set back

An independent fault test found it. An origin made the list while its clock was three days ahead. With the clock right again, the list still named an embargoed title and gave its synopsis.

The cached list had an end and no beginning. It now has both.

`TestTheListFollowsAClockThatIsSetBack` in internal/keep/origin shows it.
