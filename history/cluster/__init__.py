"""Real node processes, each with its own network namespace, disk and clock."""
