# A long file was lowered differently on several threads

**Found by** a tester of the clients, in the fix for [a gate called `rz_custom`](own-gate-taken-for-renamed.md).

**How it showed.** For a file of over 4 MiB with an `h_custom` under a kept modifier, `optimize` exited 0 and `verify` said that the proof was for another input.

**Cause.** Such a file is read again with that gate as its own. The readers of its pieces were not told, and took it for `h`.

**Fix.** They get the same setting. Every other that a reader starts with was passed on already. It costs nothing.

**Test.** `pieces_take_a_files_gates_as_the_rest_of_its_reading_does`, seen to fail.
