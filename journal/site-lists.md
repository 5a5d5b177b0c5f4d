# Finding registered sites in a newer list

**The problem.** `aps add --list` and `load` went by names, and the importer chose those afresh from each file. Where they were line numbers, one row less
moved every later access point to its neighbour's place. One new row without its id registered the whole city again, under the next column.

| option | why, or why not |
| --- | --- |
| Store the column that gave the names | Not built. It does nothing for line numbers, for a GIS export's own numbering, or for sites that are registered already |
| Name a nameless site by its position | Not built. Sites registered as `line7` would all be doubled once, and again whenever an edition rounds differently |
| Go by position alone | Not built. Two access points can share a mast, and one can really move |
| **Pair by name and position, the likeliest first, and refuse where they disagree** | Chosen. It needs no new stored field, and serves `load` too, whose scenario has lost the other columns |

I first meant to let a lone row move under its id, since that is usually meant. But a list that is numbered by row, and whose last site was replaced by another,
looks exactly the same. A wrong move is silent and misplaces that site's whole share, while a refusal costs one rerun with `--match`.

The distances, 10 m for the same place and 50 m for a better survey, are reasoned and not measured: four decimals of a degree are up to 8 m off, and an import takes a radio to reach 100 m.
