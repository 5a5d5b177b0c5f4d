# A late `vouch` or `reopen` speaks for the next restore

Found by a developer, who asked why the test of late commands leaves out `vouch`.

Within one era that is right: nothing that an operator does brings the wait back, so a late vouch undoes nothing. But one that was held up until after another restore vouched for that too, though nobody had repeated its lost revocations. A late `reopen` likewise opened the next restore without its access points.

A command's mark named only the last entry of the audit log, and a restore writes none. A mark now sorts no earlier than its era, and both commands give 412 for a mark of an earlier one.

`TestAWordOnOneRestoreThatArrivesAfterTheNextIsRefused` failed before, for both. It has not been tried on real processes.
