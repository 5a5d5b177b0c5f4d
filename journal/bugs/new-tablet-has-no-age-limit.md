# A new tablet, or one whose spool was deleted, had no age limit and no cap

An independent fault test found it. Under `age-limit=12` and `cellular-cap=3MB`, a tablet that started with an empty spool and only cellular played a film rated 18. One damaged bit in the file did the same.

`central.recall` took a missing or damaged file for "nothing is set", and no check-in goes over cellular in a tablet's first five minutes.

[Each look-up and lease now has the settings](../settings-with-each-view.md). They are saved twice. If both copies are damaged, nothing is listed, and a view that had begun checks in before it fetches a chunk over cellular.

`TestANewTabletIsUnderTheAgeLimitFromItsFirstLookup`, `TestAViewThatBeginsByLeaseIsUnderTheAgeLimit`, `TestOneLostFileLiftsNoAgeLimit` and `TestATabletWithDamagedSettingsListsNothingUntilItHasThemAgain` in tablet show it,
and `TestALookupHasTheSettingsThatWereAcknowledgedBeforeIt` in internal/rollout/fleet.
