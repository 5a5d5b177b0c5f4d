# One failed read made `mend` say that a backup had no copy

Found by an independent test of the operator's tools.

A whole backup's disk failed one read. `roadside mend` said that it had no good copy, and to publish the titles again. A second run mended all.

One of the command's two paths took any failed read for a loss. Both now do so only where the read proves it, and otherwise end with the disk's error.

`TestAReadErrorIsNotTakenForALackOfCopies` failed before.
