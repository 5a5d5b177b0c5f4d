# A restore undid the first takedown of a title from the release before

**Seen:** on real processes. Titles were published by aa21c153, the cluster was upgraded and backed up, a title was withdrawn, and the backup was restored. A tablet handed the withdrawal back, the origin answered with success, and the title stayed live.
With titles that the new code had published, the same steps worked.

**Cause:** a title that an earlier release wrote has no stamp on its terms, so its count of changes stands in. The merge took that count from an edit, which has already counted itself. The backup's terms then looked as new as the first change after them.

**Wrong guesses:** that the tablet's one try had failed, which showed that it needed a retry all the same; and that the withdrawal was stamped before its count rose.

**Fix:** the merge stamps the title as it is stored. `TestTheFirstTakedownOfAnEarlierReleasesTitleIsMergedBack` failed before.
