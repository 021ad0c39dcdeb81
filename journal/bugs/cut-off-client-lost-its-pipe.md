# A client that was cut off wrote nothing for an input from a pipe

**Found by** porting a test of 0.3.0, which passed only once its pipe was swapped for a file.

**Cause.** 0.3.0 held every input in memory. The thin client streams it to the cluster, and reads the file again if it must stand in. A pipe it could only download, and only from a cluster that had saved it and still answered.
Its size also counted as 0, so the stand-in took no room for it.

**Fix.** `optimize` copies what comes out of a pipe into a nameless file in the output folder (`client/src/inputs/pipe.rs`). Another attempt to send it, and the stand-in, read that.
The copy is given up at 72 MiB, since no stand-in takes a longer file, or if the disk is full. The first upload then goes on without it.
A pipe that its upload has not read within a quarter of the time is read anyway, since its writer may be slow.

**What lost.** A copy in memory, or in the temporary folder, which is often memory. Copying before sending, which would end the overlap of writer and upload.
Reading on once an upload has failed: a silent cluster fails none within a short job.

**A wrong guess.** `a_client_that_is_cut_off_and_cannot_carry_leaves_the_gain_to_the_next_night` fails with a pure pipe, and I blamed the deadline.
Its earlier proof is in other gates, and judging that needs a regular file, as it does in 0.3.0. The earlier pair stays, and the error says why.
So that test still puts a file in the pipe's place. It now feeds the pipe too, since the client no longer takes whatever has the pipe's name later.

**Cost.** An open file and the pipe's bytes on the disk until the job ends. `submit` has no folder, and keeps no copy.

**Tests.** `a_circuit_that_cannot_be_saved_has_its_carried_gain_and_a_fault` as 0.3.0 has it, `an_input_from_a_pipe_has_a_result_if_its_cluster_dies_after_it_was_saved`, and three beside the code.

`known_issue_a_long_pipe_is_not_sent_again` shows what is still open.
