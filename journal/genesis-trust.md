# What a client trusts in its genesis

**Problem.** A genesis had three modes, and the file chose among them: complete, compact, and unchecked if one input of the chain id was absent. A node could so
serve its own group key under the true chain id. Reading the code for that bug showed two more fields that a client used although nothing covers them: the vote keys of a
compact genesis, and `max_delay_ms`.

**Decision.** The unchecked mode is gone. The `Verifier` of each language returns a level only if that rests on a covered key, so every caller inherits the rule.

## The vote keys of a compact genesis

A validator's digest hashes its vote key before its transport key and share keys, so checking the first needs all of them. One forged key suffices for a forged aggregate,
because it can be chosen to cancel the others. So sampling some validators checks nothing.

| Option | Why not, or its cost |
|---|---|
| Keep the manual's note that a node's file proves only level full | The clients still reported levels preliminary and saved as verified, and the bridge acts on saved |
| Mark the output of `compact-genesis` as trusted | A node copies the mark |
| Put all keys into the compact genesis | About 570 bytes for each validator at share width 1 and 1,550 at width 6, calculated, against 310. Wallets at level full gain nothing |
| Answer a request for preliminary at level full | It does nothing for saved |
| **Download the complete genesis when a proof needs the vote keys** | One download for each client, in epoch 0 only. An offline verifier must be given that file, which is an upgrade step |

The search for an outcome used to raise its own level to full for this reason, which is now removed. `submit_and_execute` waits for level full instead of preliminary while the
keys are unchecked. Its result is certified by a later block anyway.

## The published vectors

The genesis of `vectors.json` has only vote keys, and an arbitrary chain id. Those vectors come from another implementation, so they stay, and verify through
`from_trusted_keys`. In TypeScript those keys are an instance of a private class, since a plain object would again let a parsed file choose. `proof-vectors.json` repeats the cases for
the commands and the HTTP clients.
