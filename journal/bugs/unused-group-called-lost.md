# `status` called a group lost that had never held anything

**Found by** the scenario `pieces-killed`, in one of two runs. No disk was lost and every result was final. Yet `status` said for good that the cluster had lost part of a job, and advised deleting it.

**Cause.** An owner was killed between founding a piece's group and saving its input. Control retires all of a job's groups of files at its end, used or not, and `status` took an empty retired group for a loss. A killed `submit` can leave the same.

**Fix.** An empty group for inputs is a loss only if some circuit's input is in it.

**Test.** `a_group_whose_founder_died_before_it_saved_anything_is_no_loss`
