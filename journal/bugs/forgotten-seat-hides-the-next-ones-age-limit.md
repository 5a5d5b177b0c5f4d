# A forgotten seat hid the next one's age limit

**Found by** an independent fault test.

**How it showed.** The disk refused `DELETE /seats`. The screen's next passenger set a limit, and after a restart had the last one's seat, with no limit.

**Cause.** Nothing tried the deletion again, and a start took the older of a key's two seats. Likewise, the tablet's own seat was not saved again after a failed `PUT /seat`, and a failed write that had taken effect was not written over.

**Fix.** One saver tries again whatever the disk has refused. After a failed write the file counts as unknown. A start takes each key's latest seat, by a time that never goes back, and deletes the others.

**Tests.** `TestASeatThatCouldNotBeDeletedNeverHidesTheNext`, `TestWhatTheDiskRefusedOfASeatIsTriedAgain` and `TestAFailedSaveThatTookEffectIsWrittenOver`.

**Cost.** None.
