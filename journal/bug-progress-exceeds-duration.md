# A run printed "13 of 8 s"

**Found by** an independent test of the setup, by a model.

**Cause.** A run lasts beyond its measured window, until the last deadline, and the progress line knew only the window.

**Fix.** It says how long before or after the window it is.

**Test.** `progress_stays_within_the_duration`.
