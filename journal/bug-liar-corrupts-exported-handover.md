# A lying endpoint made both clients export a handover that `verify` refused

**Found by** an independent test, by a model, on real processes. Nothing false was accepted, but the stored receipt did not verify.

**Cause.** A [skip](skipping-handovers.md) verifies only the threshold signature, and kept the preliminary certificate as received: a signature of one byte, or a bitmap of 0.5 MB.

**Fix.** The verifier checks the sizes of those parts. A client that knows the previous epoch also verifies the votes of a download, so `load_epochs` checks each handover that it adds in full.

**What remains.** After a real skip, nothing can check a well-formed false signature. The export then verifies by default, but not with `--require-every-handover` or release 0.5.0, even after `load_epochs`. A client that exports for those must require every handover itself.

**Test.** `a_handover_that_another_verifier_would_refuse_is_an_invalid_response`, and its counterpart in `many-epochs.test.ts`.
