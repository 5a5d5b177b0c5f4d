# A publisher can open an embargoed film under another name

Reading the docs found it. It is open. Dates belong to a title, and a chunk goes to whoever may have any title that names it.

We weighed these on paper, and built none:

| option | why not |
| --- | --- |
| Refuse a title that shares a chunk with an embargoed one | Trailers, studios' logos and silence are shared. With no index of hashes, each commit would search 1,500 embargoed titles for each of 6,600 chunks: 2 minutes, at [12 µs each](embargo.md#at-the-origin) |
| A publisher must send every chunk that it names | A rerun would send everything again, and it doesn't stop one who has the files |
| Publishers own their titles | That is a new feature, and would need the second too |

None helps while a publisher may lift any title's dates, which the role needs in order to correct them.

`TestKnownIssueAPublisherOpensAnEmbargoedFilmUnderAnotherName` in internal/keep/origin shows it.
