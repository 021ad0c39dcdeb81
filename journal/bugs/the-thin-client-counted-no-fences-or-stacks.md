# The thin client counted neither fences nor stacks

**Found by** `test_fetch_counts_the_memory_of_barriers`, in CI on 32 cores. It passes on four.

**How it showed.** `fetch` of 16 circuits that are mostly barriers ran out of 600 MiB. In the same memory `optimize --cluster --threads 256` failed its inputs at once.

**Cause.**
- The collector took a turn for the gates in a result's report, which leaves fences out: 1 gate for a circuit of 502,001. So only the cores bounded how many were checked at once. The [earlier fix](placing-and-fences-took-uncounted-memory.md) had no successor in this client.
- A stand-in, and the look at an earlier result, took a turn for the file's length, which a `barrier q;` hardly adds to.
- The pool had a thread for each core whatever the limit, and each maps a stack of 2 MiB.

**Fix.**
- An owner stores the circuit's size beside each result, and the turn is for that. A result without one takes the turn of a huge circuit. This replaces a first fix, which guessed the fences from a scan of each downloaded result.
- A stand-in and a look ahead count the gates in the text, and take a larger turn if they need one. That count now gives a barrier two gates for each qubit.
- Under a limit on mapped memory the pool has at most one thread for each 32 MiB.

**Cost.** One more small read for each result. Where memory is short, stand-ins now wait for each other, and a short `--time` can be overrun. With `--time 3s` in 600 MiB, on an overloaded machine, these 16 circuits took 5 to 8 s and 155 MB, where one run before took 3.6 s and 406 MB. With enough memory both take 3.6 s.

**Limit.** The count from a text is a guess. It takes `measure q -> c;` for one gate.

**Tests.** `test_fetch_counts_the_memory_of_barriers` failed before on 32 cores, and passes 20 of 20 times there. `the_guess_is_within_a_third_however_the_gates_are_written` has two cases of barriers. The stand-ins and the 256 threads were run by hand, and have no test of memory.
