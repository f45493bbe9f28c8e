# Wrong parity cost the next correct proposer its view

**Found by** the simulator: seed 88116506 at 49a3bf5 reported `correct proposers lost [63, 93]`.

**Cause.** A faulty proposer sent both validators of one region only wrong parity, and the others prepared its block. The next proposer was one of the two.
It waited about 235 ms for its region's repairers before it requested the data from another region, and its first request for the whole block went to its neighbour.
It proposed 295 ms after the slot, and the others, 140 ms away, skipped at 350 ms.

**Fix.** After wrong parity, the next proposer requests the data stripes at once, from any peer that has announced them. On 49a3bf5, with the change enabled
only from second 36 on so that the run is the same until then, the proposal of view 63 leaves 67 ms after the slot.

**Not built.** Requesting the block from a signer at once has to wait for the proof. Extending an earlier block needs a skip proof, which only an equivocation gave here.

**Test.** `wrong_parity_for_a_whole_region_costs_no_view_of_its_proposer`. Without the fix, 4 of its 8 seeds lose a view.

**Cost.** One more copy of a faulty proposer's body may cross between regions. A faulty peer that announces stripes and withholds them still costs a timeout.
