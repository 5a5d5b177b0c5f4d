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

A block ends at a line end after an even number of quotes, so quoted line breaks survive, and line numbers in errors stay exact.
Only contacts use blocks: the other tables are small, and reading them in order keeps their code plain.

**What trying other forms found.** We rewrote 19 sample files in 980 ways that people and programs save them. No scenario table
was misread. Four things were wrong, and are fixed:

- Lines that end in a bare CR were refused, on the guess that nobody saves those any more. Excel's "CSV (Macintosh)" does.
- `1E+00` was refused as a truth value.
- A GeoJSON coordinate of `null` became 0.
- A GTFS trip whose service was misspelt never ran, and nothing said so.
