# A faulty validator could prolong its host's catch-up at will

**Found by** an independent test of the project's history, by a model. The manual stated it as a limit.

**Symptom.** The root of a host's tree passes on 3 blocks a second while the chain adds 2. The others then need two minutes for an outage of one.

**Cause.** Any gain on the chain, even one height in a term, kept the root.

**Fix.** One of two terms must remove a quarter of the lag, or else fetch 1 MB/s and twice what the chain adds. The documented sizing allows five times.
The first term lasts at least 2 s. After 1 s, the four first answers of a correct root were still in flight, and replacing it brought three copies of the chain into the host.

**Test.** `validator_that_passes_blocks_slowly_to_its_host_is_replaced`.

**Cost.** On a link that is really that slow, the root changes every 16 s, and its open requests are repeated. A faulty root can still hold its host at
those rates, and costs a term each time that it is drawn.

The same test showed that children left a parent which had gained over 16 heights since its last query, and all fetched from other hosts. Its announcements
now count too.
