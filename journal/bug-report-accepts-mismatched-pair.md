# A report accepted another run's `rounds.csv`

**Found by** an independent test of the harness, by a model.

**Symptom.** A summary with a p99 of 4,148 ms lay beside a fast run's rounds, and the report said 244 ms.

**Cause.** Only the numbers of rows and of timeouts were compared.

**Fix.** The summary has a digest of the rounds. The percentiles are compared too, which covers summaries without a digest. A `rounds.csv`
without a summary is refused.

**Test.** `rounds_are_read_back_and_must_match_the_summary`, `rounds_that_keep_the_percentiles_must_match_the_digest_and_need_a_summary`.

**Cost and alternatives.** The digest is over the rows as they would be written, since one over the file's bytes would refuse a file with
CRLF or a byte order mark.
