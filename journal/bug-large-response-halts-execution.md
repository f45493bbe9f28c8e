# A response above 256 MiB halted all execution

**Found by** an independent test, by a model.

**Symptom.** 1,000 transactions with results of 300 KB each made every node refuse the block's response for good.

**Cause.** The limit of a frame was an eighth of CometBFT's, and applied after finality.

**Fix.** The limit is protobuf's 2 GiB, and that of a stored record follows from it. Removing it was rejected, because a node that runs out of memory also stops voting.
So that such a block costs less memory, the record is encoded straight into its file, a connection frees the buffer of a large frame, and the cache of results is bounded in bytes.

**Cost.** A node needs about twice a response's size in memory while it stores it. 0.5.0 reads a record above 1 GiB as missing.

**Test.** `frame_is_taken_only_when_complete_and_within_the_limit`.
