# `init` could not rewrite a lost configuration after a key was replaced

**Found by** an independent test, by a model. Both forms of the procedure exited with status 2, for a replaced transport key and for a deleted obsolete share.

**Cause.** `init --share` checked all keys against epoch 0, and `init --upstream` refused every vote key of the genesis.

**Fix.** With a share that was initialized before, another transport key is only a warning. `--upstream` accepts a vote key of the genesis beside a floor file, unless `share.key` is there too.
Otherwise its error names `--without-share`, as the manual now does. The manual also names `--listen-address`, which a moved port or a missing roster entry needs.

**Test.** `init_rewrites_a_lost_configuration_after_the_transport_key_or_the_share_was_replaced`.
