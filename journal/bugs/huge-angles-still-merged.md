# Huge angles still merged

**Found by** a model tester.

**How it showed.** `rz(1e23); rz(3e23)` became `rz(4e23)`, and two that nearly cancel became `rz(200)`. Qiskit reads other operators. Braket's `gpi2(1e10)` came back as a gate that Braket lacks. With `target=`, `rx(1e17)` in a condition came back as an orthogonal gate.

**Cause.** Each guard looked at one kind of sum. But a reader rounds the written angle itself, so no exact step with it is safe.

**Fix.** One rule: a call with an angle above 2^33 is a fence, as it is written, and no step may make such an angle. The translation for a target reduces an angle by whole turns first, as the passes do elsewhere.

A first version also made a fence of a large multiple of a symbol, which an existing test caught. Those still merge.

**Cost.** No gate passes such a call, and it is not put into a device's gates.

**Tests.** `python/tests/test_huge_angles.py`.
