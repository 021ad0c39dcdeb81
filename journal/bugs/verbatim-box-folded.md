# Braket's noise simulator skipped the gates of a verbatim box

**Found by** a tester of the clients.

**How it showed.** For a circuit from `add_verbatim_box`, `braket_dm` gave `11` for the input and `00` for the verified result, with no error.

**Cause.** A copied statement is put on one line. That simulator removes a verbatim box by lines: it drops the one that opens the box, and the one that closes it.

**Fix.** In a statement with such a box, the writer puts a line end for each space after a brace or before a closing one. Reading turns those back, so frames, proofs and stored jobs are as they were.

**Cost.** None. A result that is already written still verifies, since it is right by the specification, and a rerun keeps it if it is cheaper.

**Test.** `a_verbatim_box_opens_and_closes_on_lines_of_its_own`.
