# `store export` of a region said "the data ends too soon"

**Found by** a writer of tests for the regions.

**Cause.** A region's root has no frame, since it is a part of a circuit and no file. The export read one all the same, and reported damage.

**Fix.** It says that the group is a region, names the circuit, and asks for that circuit's group. It costs nothing.

**Test.** `rounds_go_on_without_the_client_and_the_first_two_coordinators`.
