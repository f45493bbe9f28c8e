# The bridge fell behind when another custodian used the chain

Found by an independent test of the clients, by a model. At 150 foreign transfers a second its lag grew without bound. Version 0.3.0 kept up.

**Cause.** [Four spellings of the chain id](bug-bridge-chain-id-spelling.md) meant four signature checks in JavaScript for each, about 10 ms.

**Fix.** `node:crypto` verifies. It accepts keys of small order, for which anyone can sign, so the bridge refuses those at its start.

**Test.** "another custodian's transfer costs less than two signature checks in JavaScript" in `clients/typescript/test/bridge.test.ts`.

**Cost.** None.
