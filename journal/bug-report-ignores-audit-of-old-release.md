# A report ignored an audit of 0.3.0

**Found by** an independent test of the harness fixes, by a model.

**Symptom.** An audit of 0.3.0 had found lost blocks, and the report accepted the earlier summary beside it.

**Cause.** Every history without an id counted as covered by the summary.

**Fix.** If such a run has more histories than hosts, or an incomplete host, the report checks the histories, and refuses a summary that
lacks a promise that they break.

**Test.** `summary_does_not_cover_an_audit_without_an_id_that_finds_a_loss`.

**Cost and alternatives.** The report reads those histories. Refusing every such summary would also refuse those that do include the audit.
