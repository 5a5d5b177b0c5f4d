# Files as people save them

A model saved a sample of each input in 30 to 67 ways, as people and spreadsheets do, and gave each to the real programs:

- to `import`: a list of sites as CSV and as GeoJSON, an association log, GPS traces, titles with forecasts, and GTFS's stops, trips, stop times and calendar
- to an origin: a list of sites, and a release list
- to a tablet: a route in GeoJSON

No value was misread. A form that is not read, such as full-width digits, refused the file, or dropped its row with a note.

A name keeps a no-break space, so `Mill Lane` with one and without are two titles. That was left: to fold them would change what the stored names mean.
