# Rows above a sorted header were dropped in silence

Found by an independent test of lists as people save them.

`sort` puts a header among its rows, and so does a spreadsheet that isn't told of it. Up to 49 lines above a header counted as a title. So `publish` left an embargo unset, `import` left half of the sites out, and both exited 0.

A line above the header is now refused if it has every required cell. It is only named in a warning if it has just one, as any title has, or only words where a row needs a number, as a line of labels has.
Our first rule let any cell's words mark a title. An independent test of it lost rows by an optional `none` beside an age of 12, and by a film called 1917.

`TestErrorsNameLineValueAndCause` and `TestALineAboveASingleHeadingIsNamed` failed before.
