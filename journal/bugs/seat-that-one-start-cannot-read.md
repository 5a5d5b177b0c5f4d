# A seat that one start can't read is forgotten

Open. A box that can't read a seat's record at its start deletes that seat's files as strays, with its bookmarks.

## Why it is left

The record has the hash of the passenger's key. Without it the box can't tell whose the files are, so it can't tell which *Forget me* must delete them. These were thought through, and none was built:

| option | why not |
| --- | --- |
| Spare the files until anybody is forgotten | The passenger takes a new seat meanwhile, and may clear its bookmarks. If that seat is displaced, or is the unread one at the next start, the old one returns with what was cleared |
| Spare them until anybody takes a seat or is forgotten | It is sound, but in a bus that is within seconds, so it saves nothing |
| Name the files by the key's hash | Then they can be deleted unread. But a key that leaves and returns would have the same names, and a deletion that a hung disk has put off could take the new seat's files |
| Wait at the start until the record can be read | One damaged file keeps the whole bus from playing |

A seat lasts only two hours beyond its last request, so what is lost is one ride's bookmarks.

## Test

`TestKnownIssueASeatThatOneStartCannotReadIsForgotten` in tablet.
