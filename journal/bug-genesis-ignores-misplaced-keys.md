# A misplaced key of the genesis was ignored

**Found by** an independent test, by a model, with the script `genesis-ignores-misplaced-keys`. A node ran without a gas limit or a skip that its operator had written.

**Cause.** The genesis's types accept unknown fields, as clients need.

**Fix.** A node refuses an unknown key at any depth, and names it. Clients stay lenient. `--set` also takes the manual's prefix `extended_parameters.`.

**Test.** `node_refuses_an_unknown_key_at_any_depth_of_its_genesis`.
