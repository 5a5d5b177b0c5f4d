# A film that is published before the hand-back can be purged by it

Open. An independent reader tried six orders around the fix for [a publish that took a purged number](../withheld-heirs.md). Four kept the title, and two lost it in the same way.

A backup has version 1. Version 2 brings another picture, version 3 a third, and a routine purge takes 1 and 2. After the restore, the operator publishes the second picture again, before any site has handed its list back.
That is version 2 once more, with the same first track. It is acknowledged, and the hand-back then deletes the title. No version was kept with that picture, so there is no number to move it to.

| way | why not |
| --- | --- |
| Give it a new number at the hand-back | The entry can't tell a routine purge from a takedown. An operator who repeats the lost nights' lists would bring a film back that must stay down |
| Refuse each publish until the origin has opened | That would close most of the gap, though a device may bring the purge later still. But a restore whose sites are slow to return could then not be given its lost titles. Not tried |

The source files are the operator's, and publishing them again brings the title back under a free number.
