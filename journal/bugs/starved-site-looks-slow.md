# A test took even backhauls for granted

The test of a held release and its rollback failed in two of six whole runs: the last placement's reason was a repair, with no site lost.

The repairs moved 135,168 bytes, just what the release's last link was short of. So one site had been let off a part of its share. Sites measure their backhaul by their fills,
and 16 towns shared that test's process. Starved so, sites reported as little as 3 MB/s of their 10, and under half of the median counts as slow. The leader then rightly doesn't wait, and repairs afterwards.

The product was right, and the test's town was not the even one that it meant. The cases are now tests of their own, in virtual time, with the same checks. "placement pending" logs `slow_aps`.
