# The pytket pass broke a circuit that reads the shot number

**Found by** a tester of the clients.

**How it showed.** After `get_job_shot_num`, with no other random operation, the pass or the next `to_dict` raised "Circuit does not contain unit with id: _r[0]".

**Cause.** The result gets its hidden wires from the operations that name them. This one needs the random generator's wire, and does not name it.

**Fix.** The result has that wire if the input has such an operation. Seeds, random numbers and WASM calls name theirs, and were found to keep their order. It costs nothing.

**Test.** `test_a_shot_number_keeps_the_wire_that_it_does_not_name`, seen to fail.
