# A map of whole floats was refused

**Found by** a tester of exports, which is a model. `numpy.savetxt` writes qubit 1 as `1.000000000000000000e+00`.

**Fix.** A qubit's number may be any float that is whole and not negative. `1.5` is still refused, with its line.

**Test.** The lists of good and bad maps in `qasm/tests/inputs.rs`.
