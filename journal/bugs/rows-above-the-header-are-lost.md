# Rows above a sorted header were dropped in silence

Found by an independent test of lists as people save them.

`sort` puts a header among its rows, and so does a spreadsheet that isn't told of it. Up to 49 lines above a header counted as a title. So `publish` left an embargo unset, `import` left half of the sites out, and both exited 0.

A line above the header is now refused if it has every required cell, and no words where the first row below has a number. That lets a title pass, and a row of labels above the headings. In a list of names alone a title looks just like a row, so there the line is named in a warning.

`TestErrorsNameLineValueAndCause` and `TestALineAboveASingleHeadingIsNamed` failed before.
