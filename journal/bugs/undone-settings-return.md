# Settings that a restore had undone came back

An independent fault test found it. An age limit was lifted after a backup, and the restore put it back. A tablet that still had the limit met a site which the restored origin didn't know, and took the lifting from it.

A restore alone counted as no change, so the tablet's stamp stayed in the old era, where the undone change was the later. A tablet now takes the same settings again in a later era. That costs each one a save and a check-in after a restore.

`TestSettingsThatARestoreUndidDoNotComeBackFromAnotherSite` in tablet shows it.
