# A circuit's own gate became the standard gate of its name

- **Found by** the tester of leads, a model.
- **How it showed.** With `target=`, an own `rzz` in a loop came back with another matrix. An own `cz` stayed, for the device to run as its own.
- **Cause.** Blocks went through Qiskit's translator, which goes by names, and the proof does not cover them.
- **Fix.** Operations are opened by their own definitions (`_qiskit_open.py`). Only true standard gates are translated, and each translation is checked by its matrix (`_qiskit_fit.py`).
- **Cost.** Two more walks over the circuit in Python, with a target. Not measured.
- **Test.** `test_an_operation_is_opened_by_what_it_is`, and `test_qiskit_crossed.py`.
