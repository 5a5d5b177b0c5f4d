# With both files of settings deleted, the saved list showed barred titles

An independent test found it. Two missing files read as "nothing is set", as they must for an earlier release's spool. No such film played.

A list that is looked up under settings now leaves a mark beside it, and is not shown without them.

`TestAListThatWasUnderSettingsIsNotShownWithoutThem` in tablet shows it.
