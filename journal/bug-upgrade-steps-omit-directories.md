# Two upgrade steps left an application down

**Found by** an independent test, by a model, that followed the changelog literally.

- `chown -R` named only the data directory, but 0.5.0 also wrote results, the application's state and the floor file beside the keys.
- The step on confinement did not cover an application whose files are in the data directory, outside `state_dir`.

**Fix.** Both steps name those paths. No data was lost, and no test covers the changelog's text.
