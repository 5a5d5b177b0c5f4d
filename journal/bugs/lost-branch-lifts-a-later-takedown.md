# A lost branch's earlier word lifts a later takedown

Found by an independent test of takedowns, on real processes.

An operator was revoked and enrolled again, and then the origin's folder was put back. She left, and was revoked. After the restore, a site handed back the lost enrolment, and her credential commanded the origin again. A film's withdrawal was lifted in the same way.

Stamps are an era and a count. Both branches have one era, and the lost one had counted further.

Those two kinds of entry, the only ones by which a merge opens anything, now also have a time. It rises with the count on each branch, whatever the clocks do.
`Entry.Covers` wants a word to be the later by both. Where they disagree, `Entry.Joined` gives the stricter word, with the higher count and time, so devices take it and stop handing theirs back. The origin and the devices use these two alone.

Only this was built. The others are reasoning.

| option | why not |
| --- | --- |
| The time as the count | During a rolling upgrade, a takedown by a node of 4616f6b5 would rank below every earlier word. One wrong clock would also invert the order on a cluster that never forked |
| Compare epochs | A part has only the epochs of its own revisions, so any restart after a backup looks like a fork. A backup from before the fork can't order two lost branches at all |
| A merge lifts nothing | Each ordinary restore would shut out every device that had enrolled again since the backup |

`TestALostBranchLiftsNoLaterTakedown` has the takedown in the backup, handed back first, and handed back last. All three failed before.

It costs about 10 bytes in each such entry, and one more record for each ended credential. Two limits remain, in which counts decide as before: a word that 4616f6b5 wrote has no time, and a rolled-back cluster's clock may be behind the lost word's time.

Dates, recalls and age limits have no time yet. A merge never loosens the backup's own, but if the backup is from before the fork, the branch with the higher count can hide the other's stricter word.
