# A lowered central age limit ended views that had begun

An independent fault test found it. After a restart or a long pause, a view of a title above the new limit got 410, though the docs say that such views go on.

A saved view came back through the same check as a new one. It is now held only to the tablet's own flag, which an existing test wants of a tablet that is restarted for children.

`TestALoweredCentralAgeLimitEndsNoViewThatHasBegun` in tablet shows it.
