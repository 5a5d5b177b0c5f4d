# A failed sync of the index's folder ended a node

Found by an independent fault test. With EIO for that one call, the node panicked at every start.

Pebble panics when it can't sync its folder. It can do so in its own goroutines, so recovering around the start would not be enough.

That failure is now hidden from Pebble. The index holds only hints, so one that a power cut leaves behind or damaged costs a survey.

`TestAFolderThatCannotBeSyncedStillHoldsTheIndex` in internal/keep/blob/index shows it.
