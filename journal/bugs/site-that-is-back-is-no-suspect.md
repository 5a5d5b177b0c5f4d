# A site that was back was no suspect

**Seen.** In an independent trial, a dead site stalled a bus. Once it was back, the console showed the stall, and "No access point on its way has a fault".

**Cause.** The figures cover five minutes, and the suspects were the sites of those minutes that had a fault at the moment of asking. So a site that went down after the stall was blamed too.

**Fix.** The board keeps each site's last spell of each kind of fault. A report's passes take the gravest that overlaps the time of which it tells, and keep it for as long as the report's figures count.

- A tablet without cellular reports at the next site that works, which may be the dead one once it is back. So the time covers all that the report says was played or waited, and runs from the vehicle's last report if that is earlier.
  At first it left out what was played. An independent test then lost the suspect of a bus whose other tablet had just reported.
- A fault is found late: a loss after 7 s, a quiet radio after three misses. So each spell begins a little before it was found.
- A vehicle remembers 24 sites, and now forgets the sound ones first.

Only remembering "had a fault in the last five minutes" for each site would be shorter. It would blame a site for every bus that passed it while it was sound, so it was not built.

**Limits.** A report does not say when in its time the stall was, or at which site. A suspect is a site that could be the cause. A new leader starts afresh.
