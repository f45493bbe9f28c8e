# One command for each host

With `--start-at`, a point on 24 hosts took 24 launches, 24 copies and a merge. It also wasted 40 s: 30 s of guessed lead, and the 10 s deadline, because no host
knew when the others were done. If every host missed the time, all got empty disks and exited with 0.

Options:

- **A timetable from one start time.** It needs no connection, but each point gets its worst-case length, and one late host spoils the rest. Not built.
- **An agent that runs what host 0 sends.** It would be a remote shell. Not built.
- **Barriers over one TCP connection to host 0.** Each host derives the runs from its own arguments, and only numbers, failure texts and
  histories travel. Chosen.

24 processes on loopback ran four points of 4 s, in three commands, in 41 s. Within a sweep a point took 3.3 and 4.7 s beyond its own 4, the cluster's start included.
These timings are from a shared machine, for steering only.

A barrier's number includes its run's, so hosts that leave a failed run at different steps meet again at the next. Host 0 closes its listener before it
admits the hosts, or a quick host's next command would join the old session. `--start-at` stays for power cuts, since a connection cannot survive one.

## The clock

The offset came from the shortest round trip of the last 10 s. On a saturated host all of those were long and lopsided, and it was off by 10 s. A sample now
stays until another has a lower error bound, which is half the round trip plus 50 ppm of the age. A slow sample moves the offset only if it proves it wrong.
The first samples are taken before any validator starts. In the unit test, ten minutes of 20 s round trips leave the offset unchanged.
