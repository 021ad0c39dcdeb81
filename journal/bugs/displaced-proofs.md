# Circuits that started cold without a word

**Cause.** A proof was read by its path when its circuit's turn came. With one folder for `--from` and `--out`, and names that had changed, another circuit's result could take that path first.
And only two causes of a cold start had a warning: too little gain, or too little time, had none. With `--layout free` the warning spoke of the input, though it is the placed circuit that is compared.

**Fix.** Proofs in the output folder are opened before any result is written, and read through those handles. Carrying returns a start or a cause, and one place warns.
Copies would cost time and disk, and a killed client would leave hard links behind; neither was built.

**Cost.** One open file for each proof, by which the soft limit is raised. A replaced proof keeps its disk space until the job ends. Beyond the hard limit proofs are read by path, and a displaced one gives a warning.

**Tests.** `a_proof_is_carried_even_if_another_result_has_taken_its_name`, `each_circuit_that_starts_cold_is_named_in_one_warning`, `an_input_that_is_placed_anew_is_not_said_to_be_missing`.
