# A kept definition lost its annotation

**Found by** a tester of the clients.

**How it showed.** `@on.gate` before a gate that a condition calls was missing from the result.

**Cause.** The reader did not hand annotations to a definition.

**Fix.** It does, and the result has them. `verify` does not compare them, so that earlier results stay valid. It costs nothing.

**Test.** `annotations_stay_with_what_they_annotate`, seen to fail.
