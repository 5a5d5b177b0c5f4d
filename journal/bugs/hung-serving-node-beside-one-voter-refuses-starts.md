# Beside a lone voter, a hung serving node failed its tablets' starts

Found by an independent test of devices' homes. Release 6 has it too.

With one voter and a node that only serves, the second hung. Tablets whose home it was got 503 for up to three starts in a row. With three voters the same hang costs 2 s.

A client with one node has nowhere else to go, and so waits 20 s for it. It counted only the nodes that it had been given, and not those that it had learned of. It now counts all.

`TestAClientOfALoneVoterLeavesASilentServingNodeAsSoon` failed before.
