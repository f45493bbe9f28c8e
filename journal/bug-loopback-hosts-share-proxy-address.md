# Two hosts on one machine bound the same proxy address

**Found by** an independent test of an earlier fix, by a model. Its script is `loopback-hosts-share-proxy-address`.

**Symptom.** With two loopback hosts of one region and one `base_port`, the run ended with "Address already in use".

**Cause.** A proxy's address followed from the region and the target, without the host.

**Fix.** With a hosts file, it follows from the host's index, modulo the 192 subnets that are left in the loopback network.

**Tests.** `hosts_of_one_region_have_distinct_loopback_addresses`.
