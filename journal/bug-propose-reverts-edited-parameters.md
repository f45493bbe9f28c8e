# The first change reverted edited parameters

**Found by** an independent test, by a model, with the script `propose-reverts-edited-parameters`. `epoch propose` with the published genesis wrote the old values, and showed no difference.

**Cause.** In epoch 0 it took the parameters from `--genesis` alone.

**Fix.** It refuses if the endpoint's genesis yields other parameters, until `--set` chooses. An endpoint whose own file was not edited, such as a follower's, still hides the difference; the approvers' summaries show it.

**Test.** `proposal_from_an_outdated_genesis_reverts_no_parameter`.
