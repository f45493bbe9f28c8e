# Refused transactions of clients that had gone blocked a validator

**Found by** an independent test, by a model. After 20 s of overload from clients with a timeout of 0.7 s, an idle validator answered 504 for two minutes.

**Cause.** Only the HTTP request's future withdrew a refused transaction. The others were rechecked until they expired, and filled the interval.

**Fix.** The application's thread takes the pool's outcomes, whatever becomes of the request. See [one owner](submission-owner.md).

**Cost.** One more step between threads for each reply. A valid transfer takes a median of 1.5 to 1.7 ms, against 1.4.

**Test.** `only_the_refused_transactions_of_a_client_that_has_gone_are_withdrawn` in `crates/application/tests/application/submissions.rs`.
