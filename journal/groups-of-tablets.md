# Settings for a group of tablets

**The problem.** A pilot or the school buses need other limits than the fleet, and tablets had one set of settings.

| option | verdict |
| --- | --- |
| The origin keeps the members, and signs each tablet its own settings | Not built. A look-up through a site must not tell the origin who asks, and sites pass one signed copy to all tablets |
| The look-up names the group, and gets only its settings | Not built. A group of one would tell who watches what |
| **A flag names the group, and the one signed copy has all groups** | Kept. It costs every look-up up to 700 bytes, which bounds the groups |

The largest look-up had about 110 bytes to spare, so its limit went from 2 to 3 KiB. Only a title with over 60 tracks can pass the old one.

**A group's age limit is in the list of what is withheld,** under the group's name. As a mere setting it would have been undone by a restore, which is the fault that the list was made to end.

**A group travels in the field for a district.** An older leader passes over unknown fields, so it would have taken `"group": "school"` for the whole fleet. It refuses a district for a tablets' setting, and older nodes skip such rows.

**An older site drops the group from a check-in,** as a run of real processes showed: `devices --group` then lost every tablet that had passed one, though their limits held. So a tablet in no group says that, and a check-in that says neither keeps the last group, unless the version has changed.
