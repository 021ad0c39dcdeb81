# A map was not applied to gates in fences

**Found by** testers of the reader and of proofs.

**How it showed.** `if(c==1) cx q[0],q[3];` passed `optimize` and `verify` with the map of a line.

**Cause.** Only library gates were looked at, and a fence kept no record of its gates' qubits.

**Fix.** The reader gathers the pairs of each kept call, through definitions, loops over constants and subroutines. Where it cannot, it records that they
are not known, and the check fails saying so. The search does not use these pairs, since a branch may never run.

**Cost.** With a map, an input whose qubits are chosen at run time is refused; `--coupling input` takes it.

**Tests.** `the_pairs_of_fences_are_found_or_said_to_be_unknown`, `gates_in_fences_count_against_the_map`.
