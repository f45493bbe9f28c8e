# The bridge erased a last line without a newline, and paid that transfer again

Found by an independent test of the clients, by a model. The upgrade steps ask for a line for each manual payout, and many editors end a file without a newline.

**Cause.** A start took any such line for a torn write, and removed it silently.

**Fix.** A last line that ends in a brace is a payout, and gets its newline, or is reported as damaged. That is also right for a write that was torn before its last
byte, since the line is the payout. Each removal is logged. A byte order mark and blank lines are accepted.

**Test.** "a payout that was added in an editor is not repeated" in `clients/typescript/test/bridge.test.ts`.

**Cost.** A write that is torn just after a brace in the recipient's name stops the next start, until the line is removed.
