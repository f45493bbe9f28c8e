"""The faults and the operator procedures that run beside the workload."""
