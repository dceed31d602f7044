# `status` called the catalog whole just before it lost a holder

- **Found by** CI: `hermits_cancelled:107` once could not cancel its job. The evidence was lost, since the tool died copying a running node's named pipes.
- **Showed as** a cluster of three that stalled when one machine was cut off, a second after `status` had shown three holders and no healing. The stall lasted as long as the cut.
- **Cause.** TCP keeps a link silent for a while after it has mended, and the healer removes a holder for silence. `healing` became true only after the removal. So a client that waited for a whole cluster, as before a rolling restart, could take one of the last two members.
- **Fix.** A holder says in its view when a removal may be near or is under way, and `healing` counts that.
- **Test.** `doubt_before_removal` in CI, and `whole_after_broken_link`, which failed 6 runs of 6 before.
- **What failed.** About 80 repeats of the seed under load never stalled, but 12 lost a holder after being called whole. Cutting off a remaining holder at that moment stalled 2 runs of 2 with the same symptom, so this is the likely cause of CI's failure, not a proven one. The first guess, that `troth cancel` gives up too soon, was wrong. The first fix missed a coordinator that could not hear the healer, and the second a removal that waited for etcd's election.
- **Cost.** `healing` is true for up to 3 s longer after a fault, and for as long as a holder cannot hear the first. Views have one more field, which older keepers ignore.
