# The history's names, gaps and pages, under a second tester

Three origin nodes, two sites and four tablets ran as processes, some of release 5. One more sender reported a refusal twice a second, each report twice, and noted when.
After each fault, its sum in the history was held against what it had sent outside the periods that the answer called missing.

| what went wrong | how it showed | the fix |
| --- | --- | --- |
| Reports with no figures cost no credit, and each new name is a row | One tablet's credential sent 276,000 names in 45 s. The month's cellular and the vehicles then had too many rows for any answer, and would have for 90 days | One way may bring 1,024 new names, and then one a minute: 130,000 in 90 days. Of 20,000 more, the history kept about a thousand, and the status named the sender |
| A leader that woke within 10 s claimed the time of its pause, though the next one had left those reports out | After a pause of 6 s, about 5 s were neither counted nor missing. From 7 to 10 s in a test, no gap showed at all | It claims 5 s at most, which is what the next one leaves out, so a gap always shows. That may still begin a few seconds late |
| An outage was followed only to the end of the last leader's term in the period | By reading. An export by pages has it only where it begins, and so lost the rest | It is followed through later terms |
| Only a name's start was kept from being a formula | By reading: where the comma is a decimal sign, spreadsheets split `x;=cmd` | A part after a semicolon gets the apostrophe too |
| A day whose midnight is skipped began at 23:00 on the eve | `--from 2026-03-29 --zone Atlantic/Azores` | It begins at one |
| A stock kept a chunk that came after its purge | In a test. It stayed until the next list | Each chunk is held against the purges once it is written |

Not chosen: calling each writer's last 10 s missing. That would cover a cut-off leader too, but an answer would no longer have exactly the batches outside its gaps.
A tablet that changes its names while it passes many sites gets each one's credit. Only the leader's 264,000 names of a day bound that.

The history never counted a report twice, through a leader that was killed and wiped, paused or stopped, a kill of all, an old folder, damaged files, and a frozen or full disk.
