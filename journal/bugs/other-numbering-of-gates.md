# A rerun with an imported library replaced a cheaper result, with no copy

**Found by** a tester of the clients.

**How it showed.** A result of 84 two-qubit gates by the built-in library was replaced by one of 192, with exit 0 and no warning, when the same input was run with a library from `rules import`.

**Cause.** An untouched result of another input is replaced without a copy. The input was told by its root's ID, which hashes the numbers of the gates, and those follow the order of a library's `gate` lines. So the same input looked like another.

**Fix.** A root's ID is only trusted to name another input if the proof follows an edition of this run's library. Otherwise a cheaper result is copied, and the run says why.

**Cost.** A cheaper result in another gate set also gets a copy now, once for each change of library.

**Tests.** `a_cheaper_result_of_a_library_that_numbers_its_gates_otherwise_is_copied`, seen to fail. The test of another gate set now has the new result the cheaper one.
