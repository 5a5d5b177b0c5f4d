# A damaged manifest in the spool ended its views

A lead from an independent reading of the tablet. After a restart, every view of that version got 410.

Any failure to reopen a view counted as its end, though the view's own file names the manifest and has a pass for it. The manifest is now fetched again and saved. The view ends only if the origin refuses it. Out of reach, the player gets a 503 after 7.5 s, and may try again.

`TestAViewGoesOnThoughItsManifestIsDamaged` in tablet shows it.
