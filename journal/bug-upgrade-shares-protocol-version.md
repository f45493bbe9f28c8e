# Incompatible builds shared a peer protocol version

**Found by** an independent test of the readiness fixes, by a model, as had happened between earlier builds. A rolling upgrade from 0.3.0 halted finality, and each side logged the other's messages as invalid.

**Cause.** Nothing tied the encoding of messages to `PROTOCOL_VERSION`.

**Fix.** The version is 4. A test pins the digest of a sample of every message to the version. The transport's own frames and the block metadata are not in it.

**Cost.** All validators must be restarted together.

**Test.** `crates/sim/tests/simulator/wire_format.rs`.
