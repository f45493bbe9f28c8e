# After the set had grown, a validator admitted too many clients, and exited

**Found by** an independent test, by a model. A validator with 1,024 descriptors and 900 subscribers went from a set of 4 to one of 150.

**Cause.** The limit on clients was computed once, from the n at the start.

**Fix.** The [budget](bug-peer-port-exhausts-validator-descriptors.md) is computed again whenever the peer network admits other nodes, so from the start of a change on. The server then closes the excess connections, the idle ones first.
Guests do not count, so no stranger displaces a client.

**Cost.** Joiners and served leavers each take two descriptors from the clients.

**Test.** `joiner_takes_its_descriptors_from_the_clients`.
