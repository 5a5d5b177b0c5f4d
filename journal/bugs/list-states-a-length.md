# A film that stopped early was published, though its list gave its length

Known from [following each stream](../following-each-stream.md#what-is-left), by a model.

## How it showed

MPEG-TS that is cut between two frames is a shorter film, byte for byte. So is a playlist that lacks its last segments. A release's list often has a running time, and `publish` told the operator to ignore that column.

## Fix

The column is read, and a title is refused if it plays for another time. The slack is the unit that the cell counts in, and at least 2 s.

`92` may be minutes or seconds, and `1:32` hours or minutes. To refuse those would refuse most lists, and to pick one would be a guess. Either reading may fit: a film would have to be cut to just a sixtieth to pass wrongly.
`1:32:00` is taken to the second, though a spreadsheet may have made it of `1:32`. The refusal says how to go on, while a slack of a minute would hide a cut in one film of sixty.

## Test

`TestAFilmMustHaveTheLengthThatItsListStates` in internal/publish.

## What is left

A film with no stated length, or one that lacks less than the slack.
