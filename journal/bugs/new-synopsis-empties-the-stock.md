# A new synopsis emptied the stock

**Found by** an independent tester of players.

**How it showed.** After a typing error in a synopsis was mended, a tablet deleted that film's stocked chunks, and fetched the same bytes again. Giving every title a poster would have emptied every stock.

**Cause.** A stock's files go by track ID, and each version has new ones.

**Fix.** The list gives each track 8 bytes that stand for its content. A tablet renames the files of a track that has left the list, if a new one has the same. Naming each track's predecessor would have failed for a tablet that had missed a list.
The origin works those bytes out from what it keeps of each manifest already: the track's size, and two bytes of each chunk's hash. They need prove nothing, since a stocked chunk is verified when it is played.

**Test.** `TestANewVersionWithTheSameChunksKeepsTheirFiles`.

**Cost.** 8 bytes a track in the list, under a new key that release 6 ignores. A track of which any chunk has changed is fetched whole, and so is the rest of one whose renaming a stop breaks off.
