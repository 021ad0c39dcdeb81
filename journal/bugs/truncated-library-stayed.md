# A library that could not be written whole stayed in place

**Found by** a tester of the clients, from a reading. A limit on the size of files showed it.

**How it showed.** `rules complete --out FILE` on a full disk exited with 2 and left the start of the library. The next try refused to replace it. Cut at the end of a line, it
would load as a sound library with fewer rules. `generate` left the start of a circuit likewise.

**Cause.** Both wrote straight into the file, and did nothing about it on an error.

**Fix.** A plain file that cannot be filled is removed. A kill during the write can still leave a part.

**Cost.** None.

**Test.** `a_library_or_circuit_that_cannot_be_written_whole_leaves_no_file`.
