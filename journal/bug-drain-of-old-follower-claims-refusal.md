# `drain` said that a follower of 0.5.0 refuses clients

**Found by** an independent test, by a model, during an upgrade, where the new command meets the old process.

**Cause.** A follower of 0.5.0 answers at once, and drains nothing. A completed drain had the same reply.

**Fix.** A completed drain has its own reply. For the old one the command says what is not checked. Its status stays 0, as in 0.5.0, since no follower could otherwise be upgraded by the manual.

**Test.** `reply_of_a_follower_of_release_0_5_0_is_not_described_as_a_drain`.
