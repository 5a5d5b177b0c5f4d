# All tests in a quarter of an hour

`.ci/run` took 35 to 43 minutes, and kept 4.4 of 32 cores busy. `test/run` now runs the tests side by side.
