# A copied devnet waited without naming a way out

**Found by** an independent test of the fix for restores, by a model. All its logs were copies, and only the validators' own log files said so.

**Fix.** `devnet` warns at once, and names `mark-current`. It does not mark the logs itself, since it cannot know that they are of one moment.

**Test.** `a_copied_devnet_names_the_command_that_resumes_it`. **Cost.** A resumed devnet opens one log twice.
