# One block with results above 64 MiB stopped the repair of lost results

**Found by** an independent test, by a model: 200 results of 400 KB in one block. A validator that had lost its results fetched neither those nor the small blocks around them.

**Cause.** A page ends with a whole block, which may have 2 GiB, but the reader refused more than 64 MiB or 30 s, and dropped the page and the source.

**Fix.** The reader keeps the small blocks of an oversized page, and requests the large one alone. The timeout starts again after each 2 MiB. Sources of release 0.5.0 need no change.

**Cost.** Nothing certifies the size. So the large limit applies only after no source has supplied the block within 64 MiB, which wastes that much for each source. A faulty source can make the node buffer 2 GiB only for a block that
no other one supplies within 64 MiB. Paging by index, with audit paths, would bound that, but needs a new request of the peer protocol.

**Test.** `an_oversized_page_yields_its_small_blocks_and_the_height_of_the_large_one`, `only_the_rate_limits_the_duration_of_a_page`.
