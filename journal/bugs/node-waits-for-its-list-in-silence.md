# A node that can't take in its saved list does not say so

Found by an independent test of takedowns. After a salvage, a node said "loading the catalogue" for ever, and logged nothing.

`takeOverList` tried again after any error of the merge, and dropped the error. It now logs each new cause once, and gives it as the node's problem, which `roadside nodes` shows.

`TestANodeSaysWhyItCantTakeInItsSavedList` failed before.
