# Leads on release lists

| lead | outcome |
| --- | --- |
| `2027-03-01 06:00:00+01:00` is refused | It is read now |
| `Backhaul (MBps)` is read as Mbps | It is refused now, since people write that for either. `TestARateThatMayBeInBytesIsRefused` |
| A list is cut in mid-row, or within its last date | [Refused](bugs/release-list-cut-in-mid-row.md) |
| `Until` is empty beside a filled `Licence until`; `From (MM.DD.YYYY)` | [Already refused](bugs/licence-columns-ignored-silently.md) |
| Stamps leave out the source's path | [Already fixed](bugs/package-replaced-while-read-is-torn.md) |

A list was saved in 67 ways, as people and spreadsheets do, and each was published. 39 gave the same titles, and 5 that changed a value on purpose gave their titles too. 23 were refused with the line or the cause, such as a row of totals, or days with slashes. None was misread.
