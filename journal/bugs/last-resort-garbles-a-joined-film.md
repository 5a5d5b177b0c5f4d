# A joined film played as garbage in its largest picture

Found by an independent test of publishing.

## How it showed

A logo and an interlaced film, encoded at two qualities, were joined with `ffmpeg -f concat -c copy` into fMP4. Through a tablet, 292 of 400 frames were garbage. Release 5 played the package rightly.

## Cause

A last resort gives even a title of one rendition two init sections, so the tablet writes each chunk again with its parameter sets. It put the init section's sets before every frame that has an SEI unit, since an open group's key frame shows only by one.
Interlaced, captioned and HRD streams have one in each frame. So the logo's sets overwrote those that the film had given at its key frame.

Two more faults had the same cause, which is that nothing followed what a decoder holds. In a sample of two fields, the sets went after the second field's delimiter. And a chunk that relies on sets from an earlier chunk was mixed, and had a last resort made from its garbage.

## Fix

`container.setTable` follows a decoder's table through a chunk. A frame is given only the sets that hold there, so giving them changes nothing. That is the tablet's doing, and so mends titles that are already published.

The same table says which sets a chunk uses without giving them. If an earlier chunk left others in those places, `publish` mixes that rendition with none, and makes no last resort of it. It is then served as it was packaged.

| other way | why not |
| --- | --- |
| Decode each mixed chunk at `publish`, and compare | It needs ffmpeg and the keys, decodes every rung of every film twice, and does nothing for published titles |
| Never rewrite the largest rung | Its first chunk after a smaller one needs its sets, and after a seek any chunk may be that one |
| Give sets at true key frames only | An ordinary chunk's bytes would differ from release 6's, and a player that resumes one across the upgrade joins the two |
| Refuse to mix any chunk whose first frame lacks a set that an earlier one gave | Broadcast encoders give a set for each type of frame, just before its use. So the slices' own references are read |

## Tests

`forms_test.go` in tablet publishes 32 packages with default settings, and plays each through a tablet with changes of rung: H.264 and HEVC, MPEG-TS and fMP4, one rendition and two, interlaced, with SEI, and joined within and between chunks. Each frame's hash must be its rung's, with ffmpeg 5 and the newest.
Of the nine with one rendition in fMP4, four failed before. `TestRestatingGivesOnlyTheSetsThatHold` has the two fields.

## Cost

Reading a chunk of MPEG-TS at `publish` takes 9.9 to 10.5 ms for 8.5 to 9.0 (`BenchmarkReadPackets`, three runs in turn on a busy machine).

## Titles that an earlier release has mixed

No tablet can tell from one chunk that it needs an earlier one's sets. We first left that open, since such a package also fails in any player after a seek. An independent test then showed 398 of 600 frames garbled where `published.m3u8` was right.

So the origin reads each mixed fMP4 title of an earlier release once, the most wanted first. If a chunk doesn't stand alone, it amends the findings: the rungs are parted, and the last resort is no longer played. Otherwise only the node's outline notes it, since a new manifest for most of the catalogue would send every tablet to fetch those again. A new manifest says that its publisher has looked.
`TestALadderThatReleaseSixMixedWronglyIsParted` failed before.

That costs one reading of those titles after the upgrade, shared among the nodes, and again of a node's share if its outlines are lost. A title is garbled until its turn has come.
