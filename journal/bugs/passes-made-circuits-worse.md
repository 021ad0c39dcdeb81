# The passes returned more gates than they were given

- **Found by** the testers of the passes and of files, both models.
- **How it showed.** On a target with `rzz`, 9 two-qubit gates became 16. From 200 wires on, pytket got 100 `CX` for 50 `CU1`.
- **Cause.** A target named a library, which turns off the program's comparison with the input. A wide pytket circuit is rebased before the program sees it.
- **Fix.** In both cases the pass compares with the circuit as written, unless the user names `rules`.
- **Cost.** A wide pytket circuit with no gain may have its depth counted twice.
- **Test.** `test_native_gates_do_not_double`, `test_a_wide_circuit_with_no_gain_is_left`
