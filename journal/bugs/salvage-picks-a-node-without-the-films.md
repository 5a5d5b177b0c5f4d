# The manual's salvage erased the only disk that had a film

Found by an independent test of the operator's tools.

Two disks of five were left. One was nearly full, so its node voted but had no copy of a new film. It had the newest log, so the nodes named it for the salvage. The manual then said to start the others on empty folders, and the operator erased the healed one.

The newest log and the fullest disk need not be on one node, and a salvage looked at no title. Choosing the node by its films would lose later commands in their place. So both are used: the salvage names each film that its node lacks, and the manual keeps the old folders until all nodes are healed. `roadside mend` reads a stopped node's folder as it reads a backup.

That costs a salvage one reading of each current manifest, and a look-up of each chunk. It still exits 0, since the folder is ready.

`TestASalvageNamesTheFilmsThatOnlyAnotherFolderCanMend` failed before. It goes on to mend from an old folder, and plays both films.
