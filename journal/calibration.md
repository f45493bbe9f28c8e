# A repeatable calibration

Runs chose widths of 5, 6 and 7 for the same 5 ms. On 24 machines at width 6, one host's six readings went from 5.3 to 9.2 ms, and another's from 3.7 to 5.2.
Many readings are about 1.4 times the best one, which suggests a busy sibling thread. All 300 samples ran on one core within 0.3 s, so their minimum was slow too.

Twelve calibrations each, alternately, on a 32-core machine that other builds saturated:

| Sampling | Cost of a point (ms) | Widths |
|---|---|---|
| 300 samples on one core | 0.93 to 1.47 | 5 nine times, 4 three times |
| 1,500 samples, 4 on each core in turn | 0.87 to 0.96 | 5 eleven times, 6 once |

The count and the rotation were not measured separately. A machine near a boundary still flips, so a sweep stores its width and cost.

The summary gave the least cost of any host. One fast host of 24 (3.7 ms, where the mean of the hosts' best readings was 5.1) therefore made a whole sweep
inconclusive. Every validator checks shares, so it is now the mean over the validators. The report's method still shows the range.
