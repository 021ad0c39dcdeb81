# The Qiskit pass and plugin refused sound inputs

- **Found by** the tester of the passes, a model.
- **How it showed.** Errors for a Clifford+T basis, pairs with different gates, a qubit in no pair, a conditional `swap` on a one-way pair, and a plain `dict` as the property set.
- **Cause.** The map held the pairs of one gate only, blocks were sent with both directions, and nothing wrote `rz(pi/4)` as `t`.
- **Fix.** The map has every pair on which a `cx` can be written, and [the last step](passes-never-asked-the-target.md) does the rest. Still refused: an unrouted circuit, given to the pass alone, that needs a qubit in no pair.
- **Cost.** None known.
- **Test.** `python/tests/test_qiskit_fit.py`
