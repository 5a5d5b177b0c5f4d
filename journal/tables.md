# One reader for every table

**Problem.** Operators' tables come from spreadsheets: semicolons, decimal commas, a title above the header. The same reader must
also get through the reference `evening` scenario's two contact files, of 306 MB each.

**Finding the header.** The usual way is to guess the separator by counting characters. But the caller knows which columns it needs, so
the reader tries four separators on each of the first 50 lines, and takes the first line that names them all. That one rule handles
titles, `sep=` lines and empty rows, and it can't guess wrongly without saying which column is missing.

**Decimal marks.** `1.200` is 1.2 or 1,200, by country. The reader accepts either mark but only one in a table, and refuses a number that
looks grouped where a whole number is wanted, or where a comma is both mark and separator. One case can't be told: a table whose only marks
are points as thousands separators, in a column that may have decimals. It is read as decimals, and the docs say so.

**Speed.** Seconds to load `evening`, alternately, on a busy 32-core machine:

| design | runs |
| --- | --- |
| `encoding/csv`, history and run side by side (ec81521) | 11.5, 10.2, 10.6 |
| the same, with contacts cut into 1 MB blocks that are parsed on all cores | 3.9, 4.2, 4.4 |

A block ends between two rows, so quoted line breaks survive, and line numbers in errors stay exact.
Only contacts use blocks: the other tables are small, and reading them in order keeps their code plain.

**What trying other forms found.** We rewrote 19 sample files in 980 ways that people and programs save them. No scenario table
was misread. Four things were wrong, and are fixed:

- Lines that end in a bare CR were refused, on the guess that nobody saves those any more. Excel's "CSV (Macintosh)" does.
- `1E+00` was refused as a truth value.
- A GeoJSON coordinate of `null` became 0.
- A GTFS trip whose service was misspelt never ran, and nothing said so.

**Stray quotes.** `encoding/csv` refuses a stop named `School "Sunrise"`, and with it the feed. Its `LazyQuotes` is no way out: it takes the end of
`"Town hall "North""` for an escaped quote, and reads on into the next rows without a word. So rows are now split here. A row that follows RFC 4180 is read
by it. Any other is one line long, and a quoted value ends at the first quote before a separator. A quote that is left open could still be closed by
an inch mark further down, so two lines that are each as wide as the header were never joined, until that [split real cells](bugs/cell-of-two-lines-becomes-a-row.md). Blocks were cut after an even number of quotes, which one stray
quote upsets for the rest of the file; a block with quotes is now cut by the splitter itself.

**Odd rows.** A scenario's tables refer to each other, so one bad row still refuses them. An operator's export of a million rows always has a few. Dropping all that
fail would turn a misunderstood file into a small, wrong city, so only 3 rows or 5% may go. A fault of the whole table, such as another encoding, is never dropped row by row.
The first rule also asked that the odd rows be under half, and so refused a `frequencies.txt` of one good row and one bad.

A second round, of 1,084 other forms of 23 files, found that districts which differed in letter case or in how an accent is stored became two, that `71.0` and `71`
named different access points, and that `−8.62` with a true minus sign, or a row of units under a list's header, refused the file. All are fixed.

## The forms that people save, again

After unknown columns came to be refused, a release list, a list of sites and seven files of a scenario were each saved in 23 to 67 ways, 484 in all. None was misread. A release list with a column of remarks is now refused, on purpose. A site whose longitude is in full-width digits is dropped with a note, as other unreadable rows are.
