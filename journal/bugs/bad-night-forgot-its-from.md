# A bad night forgot its `--from`

**Found by** a model tester, in two ways. Each time the next night started cold.

**Causes.** A night that could not list the folder of `--from` ended by keeping word only of the proofs that it had listed. A night without the memory for its threads ended before it left any word.

**Fix.** Word of a folder stays while any part of it cannot be listed, and a later night also reads the word that this folder holds. The word is left before any thread starts.

**Still open.** It is not synced at once, so a power loss just after the output folder is made can lose it.

**Tests.** `gain_survives_a_night_on_which_its_folder_cannot_be_listed` and `gain_survives_a_night_that_cannot_start_its_threads`.
