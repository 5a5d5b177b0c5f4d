# A length of 1,320 passed a film of 80 seconds

Found by an independent test of publishing.

A list gave 22 minutes as `1,320`. Every comma was made a point, so that read as 1.32 minutes, give or take one. The whole film was refused, and one that was cut short was acknowledged.

A mark before exactly three digits is now taken to separate thousands, unless the film would then last over a day. Of the two readings, only the longer can't pass a film that is cut short. A refusal says how the cell was read.
To refuse the list for such a cell would also have refused `92.167`, which is how programs print minutes.

`TestAThousandsSeparatorLetsNoShortFilmPass` and `TestAFilmMustHaveTheLengthThatItsListStates` failed before.
