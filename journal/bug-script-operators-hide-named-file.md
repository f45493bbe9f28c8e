# A child was denied a file that its shell script named beside an operator

**Found by** an independent test, by a model, on real processes: `cat <settings.txt` failed with "Permission denied" beside the keys.

**Cause.** The words of a command were split at only some of the shell's separators.

**Fix.** They are also split at `<`, `>`, parentheses, backquotes and tabs.

**Test.** `empty_directory_beside_the_nodes_is_private_unless_the_command_names_it`.
