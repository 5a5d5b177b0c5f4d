# A small fleet waited up to 5 s for its map of holders

`TestViewsGoOn` failed once in ten runs: with every origin node paused just after a release, a site got no manifest from its neighbours in four minutes. Its logs were not kept.

A site finds a title's holders only by the map of that title's track table. To spread a city's requests, each waited for a random time of up to 5 s before it fetched a new one, in a fleet of four too.
The failed run paused the origin 19 s after it had begun, so within seconds of the release. That this was its cause is likely, and not proven.

Sites now take turns by their index, 0.4 ms apart. That is the same spread for 12,000, and more even. `TestASmallFleetHasTheMapOfANewTableAtOnce` failed before.

**What is left.** A city's last site still has its map 5 s after the switch. A neighbour could lend its own, which was not built.
