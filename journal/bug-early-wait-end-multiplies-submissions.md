# Waits that ended early multiplied the submissions, and counted as timeouts

**Found by** runs of 1,000 validators on 24 machines that could not carry 25,000 transactions a second: 1.6 to 3.2% timed out, against at most 0.3% with 05ca6137.

**Cause.** A validator that stops being ready ends all its waits. 6085d69f changed that answer from 503 to 504, since the transaction was passed on. Two readers were not changed:

- Both clients limit the failover after a 503 by a budget. They took the 504 for the failure of one endpoint, and sent each such transaction to every other one at once, just when the chain was slow.
- The harness recorded the code `timeout` as a transaction that had timed out, however early it came. Before, it had recorded the same transactions as refused, which was wrong too: most became final.

The first guess was the order of the HTTP threads' work (4556286e). A run before that commit also had timeouts.

**Fix.** The clients treat a 504 as they treat a 503 when they select the next endpoint. The harness resends after a 504 once a second, as the API says, until it has a proof or its deadline has passed.

**Tests.** `waits_that_end_early_cause_few_further_submissions`, and "the retries after timeout do not grow with the number of endpoints" in TypeScript.
