"""Records what clients of a cluster see under faults, and checks that against the documented promises."""
