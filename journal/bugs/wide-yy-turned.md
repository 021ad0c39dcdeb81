# The pytket pass turned `YYPhase` round in a wide circuit

**Found by** a tester of the clients, as a lead.

**How it showed.** From 200 wires on, a `YYPhase` on a one-way pair came back as `CX` in the other direction.

**Cause.** A wide circuit is listed from its graph after a rebase, and pytket's rebase writes that one gate with reversed `CX`.

**Fix.** Such a circuit is listed command by command, unless the coupling is `all`.

**Cost.** That listing takes time in proportion to depth times width. Not measured here. **What failed.** Nothing.

**Test.** `test_no_gate_is_turned_against_its_pair`, over every two-qubit gate that has a direction.
