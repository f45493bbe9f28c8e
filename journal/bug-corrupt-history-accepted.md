# A damaged history was judged as intact

**Found by** an independent test of the harness, by a model.

**Symptom.** Of 450 flipped bits, 83 gave a false violation and 5 another summary.

**Cause.** Every read error was taken for the end of the file, a wrong gzip checksum included.

**Fix.** Only an early end is accepted, also before a tail of zeros. Such a file has no gzip checksum, and a flipped bit can look like one.
So each sync writes a CRC-32 of all earlier lines, the file is valid up to the last of those, and its host is incomplete.

**Test.** `history_with_a_wrong_gzip_checksum_is_refused_and_one_without_is_incomplete`,
`truncated_history_is_valid_up_to_its_last_checksum`.

**Cost and alternatives.** One line a second, which 0.3.0 cannot read. A gzip member for each sync would need no new event, but many readers
stop after the first member. A truncated history of 0.3.0 stays unverifiable.
