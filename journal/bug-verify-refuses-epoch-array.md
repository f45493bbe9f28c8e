# `verify --epochs` refused the clients' export

**Found by** an independent test of the wallets, by a model. The manual says to export handovers with `getEpochProofs`, and `verify` exited with 2 on that JSON array.

**Cause.** The option read only concatenated objects.

**Fix.** It also reads an array, with the same limit of 1 MiB for each proof.

**Test.** `verify_takes_missing_epochs_from_files_or_from_an_endpoint`.
