# The restore procedure omitted `genesis.json.addresses`

**Found by** a review, by a model, from reading.

**Symptom.** For a lost genesis or an [outdated backup](bug-key-backup-has-outdated-genesis.md), the manual said to copy another operator's `genesis.json`. After epoch 0, `set-address` writes only `genesis.json.addresses`,
so the restored validator would dial the old addresses.

**Fix.** Both procedures copy that file too. It costs nothing.

**Test.** `a_backup_of_the_keys_from_before_a_move_is_restored_as_written` checks the sentence, and follows it. It runs in epoch 0, so without the fix it fails only for the sentence.
