# pytket's native gates came back as more `cx`

Found by the tester of files (testers are models). Ten `iswapmax` became 16 `cx`, and ten `tk2` 27.

**Cause.** The list of gates that devices run as one lacked the names of pytket's export.

**Fix.** It has them now. A gate with a name of its own is still counted by its definition. No cost is known.

**Test.** `test_pytkets_native_gates_count_as_one_each`.
