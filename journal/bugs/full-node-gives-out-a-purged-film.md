# A node with a full disk gave out a purged film

An independent fault test found it. 30 s after a purge, such a node gave the manifest and every chunk to an earlier pass. It asked its peers about each caller's credential, and nothing about the pass.
A node whose mirror stood still, as on a hung disk, did the same.

Both now go by [the ledger of purges](../purge-ledger.md). A peer's answer on a credential brings what the full node lacks, so that costs no further call, and leaves no gap after the acknowledgement.

`TestAFullNodeGivesNoPurgedFilmToAPass` and `TestANodeWhoseMirrorStandsStillGivesNoFilmThatItsPeersPurge` in internal/keep/origin show it.
