# The bridge paid into a file that had been replaced

**Found by** an independent test of the clients, by a model. After `sed -i` on `releases.jsonl`, a running bridge reported a payout that the file lacked.
The next start refused the short file, and with its advice to delete `checkpoint.json`, the bridge released that nonce again.

**Cause.** The bridge checked only the length of its open descriptor, which still referred to the unlinked file.

**Fix.** Before and after each payout, and after each checkpoint, the path must name the open file, and that must not have shrunk. Otherwise the bridge
stores the length of its payouts in the checkpoint, and exits. So the next start also refuses a copy that lacks only a payout of the current block.

**Test.** "a bridge stops once releases.jsonl is replaced, deleted or restored" and "a payout fails if releases.jsonl is deleted during its write" in `clients/typescript/test/bridge.test.ts`.

**Cost.** Four `stat` calls for each payout, and two for each block. A start checks only the length, so it accepts an edit that drops a payout and adds as many bytes.
