# A routed circuit lost its layout for no gain

**Found by** the tester of layouts.

**How it showed.** One cancelling pair moved qubits 4 to 6 onto 5 to 7, with two `cx` either way.

**Cause.** A searched placement was compared with the unsearched input.

**Fix.** It is compared with the cheapest rival that lies on the pairs unmoved. Those had been searched already, so it costs nothing.

**Test.** `test_a_routed_circuit_is_not_moved_for_no_gain`.
