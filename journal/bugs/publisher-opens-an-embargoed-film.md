# A publisher could open an embargoed film under another name

Found by a model that read the docs.

## How it showed

A publisher read an embargoed title's manifest, and committed its hashes under a new name. Any tablet then got the film, of which the publisher had never had a byte.

## Cause

Dates belong to a title, and a chunk goes to whoever may have any title that names it. Knowing a hash counted as having the chunk.

## Fix

A publisher's commit gets 424 if it names a chunk of another title that is under embargo, unless its own title has that already, or this publisher has uploaded it.
Its next question of what is missing names those chunks. Every release's `publish` then sends them, and commits again. So a shared logo or silence is sent once more, and nothing honest is refused.

Each node remembers its last 262,144 uploads, and asks the others before it refuses. Only chunks that were not just uploaded are searched for, all in one pass over the outlines.

| option | why not |
| --- | --- |
| Refuse a title that shares a chunk with an embargoed one | Trailers, logos and silence are shared |
| Refuse it only above some share | The film could be opened in parts |
| A publisher sends every chunk that it names | A rerun or a new cut would send everything again |
| Spare a copy that has the same dates | Those could be lifted next |

I had first held that no fix helps while a publisher may change any title's dates. That is the role's stated power, and ends the embargo in plain sight. This left it standing in every list.

## Cost

A commit that shares such chunks takes a second attempt, and up to 2 s more beside a paused node. There is one new route between nodes, and an older node's silence only has chunks sent again. Whoever has a film's files can still publish them under any name.

## Test

possession_test.go in internal/keep/origin.
