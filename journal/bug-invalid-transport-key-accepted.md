# `genesis` and `init` accepted a transport key that was no public key

**Found by** an independent test of the operator's tools, by a model. With one changed digit in a roster entry, only that operator's `init` failed, after the chain id had fixed the key.

**Cause.** Only the vote keys were decoded.

**Fix.** `genesis` and a first `init` require every transport key and share key to be a point of prime order. An `init` that only replaces a
configuration does not, so that an existing chain with such a key keeps working.

**Tests.** `refuses_a_transport_key_that_is_no_point_or_has_a_small_order` and `share_key_that_is_no_point_is_refused`.

**Cost.** The dependency `curve25519-dalek`, because `ring` decodes no key by itself. One in 16 changed keys is another valid point, which only its
owner's `init` rejects: a proof of possession would change the roster's format.
