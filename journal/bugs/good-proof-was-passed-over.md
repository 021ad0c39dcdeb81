# A proof that would have served was passed over

**Found by** the testers of nights and of the design review's leads, both models.

**How it showed.** Nothing was carried once an angle became π/4, or if the folder also had the input's proof under another library.

**Cause.** Sketches hash multiples of π/4, so the circuits looked unlike. Of equal matches the last by name was tried, whatever its library.

**Fix.** The proof of the input's own name is always tried, and of equals the one of its library.

**Cost.** One more proof may be placed for a circuit.

**Left.** An edition that lowers its input otherwise carries nothing. Renumbered blocks of one shape are paired by their wires. A circuit that fits the nodes only in regions is searched cold.

**Tests.** `the_proof_of_its_own_name_is_tried_though_new_angles_make_it_look_unlike` (local).
