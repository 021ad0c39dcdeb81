# Qiskit 2.3 could not load a result from QPY

- **Found by** the tester of the connectors, a model.
- **How it showed.** `qpy.load` raised `IndexError` for the result of `p(a)`, and for one whose parameter had cancelled.
- **Cause.** That version cannot load an expression with no operation left. The pass made two: `a * 1.0` as an angle, and `a * 0.0` in the phase, which kept a cancelled parameter bindable.
- **Fix.** A sum that is one parameter is that parameter. Cancelled ones enter the phase as `(a + b + ...)**0 - 1`.
- **Cost.** Such a phase is no number until it is bound.
- **Test.** `test_a_parameter_survives_qpy`, `test_a_parameter_of_a_translated_gate_survives_qpy`
- **Failed attempts.** A power for each group of eight, as for other factors: binding 380 parameters had not ended after 20 s. One power takes 0.06 s.
