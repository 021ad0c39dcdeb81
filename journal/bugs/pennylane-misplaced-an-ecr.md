# PennyLane ran a result's `ecr` on the wrong wires

- **Found by** a model that compared results in outside readers.
- **How it showed.** OpenQASM 3 with no include, under `--rules rz-sx-x-ecr`: PennyLane read the result with no error, and put each `ecr` on the wires `qubit_0` and `qubit_1`.
- **Cause.** PennyLane has no `ecr`, and drops the indices of a defined gate's operands.
- **Fix.** A result that has a register of qubits and calls such a library gate includes `stdgates.inc`, which PennyLane refuses. PyZX still reads it. Results on single qubits, or with no such call, are as before.
- **What failed.** [No spelling was found](../results-for-every-reader.md#what-pennylane-cannot-be-given) that PennyLane reads rightly, so the refusal is a known issue.
- **Cost.** A rerun writes such a result anew, even where it keeps its gates.
- **Tests.** `test_no_reader_runs_an_ecr_on_other_wires`, `test_pennylane_reads_a_result_with_no_ecr_on_a_register`

The fix has a fault, which a tester found. If the file has a name such as `bit[2] s` or `input float phase`, the include declares it too, and the result is not valid OpenQASM 3. Leaving the include out there would give the earlier result, whose `ecr` PennyLane misplaces with no error. It stayed until [another way to stop PennyLane](pennylane-misplaced-an-rzz.md) was found.
