# A leaver's erased vote key stayed in its memory

**Found by** an independent test, by a model. 45 s after the erasure, the process still held three copies.

**Cause.** Signing, deriving a public key and reading a key file left the scalar on the stacks of long-lived threads. Only the operations of a ceremony erased their stack.

**Fix.** Every multiplication by a secret overwrites the 64 KiB of stack below it, and a node reads its key files on a thread that erases its stack.

**Rejected on paper.** Executing the process anew, which ends the streams of a leaver's clients and loses its pool. Erasing stacks only at the erasure: each thread would have to take part, and glibc caches the stacks of ended threads.

**Tests.** `leaver_erases_its_vote_key_and_its_share_in_memory` searches the leaver's memory for 64-bit fragments of both secrets, in canonical, Montgomery and hex form. It fails on the release build of 0.5.0.
In the tests' own build, other frames happen to overwrite the copies, so `multiplication_by_a_secret_leaves_no_limb_on_the_stack` checks the erasure itself.

**Cost.** 0.6 µs for each signed point, beside 84 µs for its multiplication: the fastest of 3,000 calls each. Each thread that signs keeps 64 KiB of stack resident.
