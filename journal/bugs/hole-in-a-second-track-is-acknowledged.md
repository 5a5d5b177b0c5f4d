# A hole in a fragment's second track was acknowledged

Found by reading the limits of [the search for holes](hole-in-a-package-is-acknowledged.md).

A track's samples may simply follow those of the track before it, with no offset of their own. Those were not searched, so 1 kB of zeros in such a picture passed. The search now follows the data from run to run, as the tablet does when it mixes rungs.

`TestAHoleIsFoundInATrackThatFollowsAnothersData` failed before.
