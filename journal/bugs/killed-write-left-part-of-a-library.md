# A `rules` command that died left part of a library

**Found by** the tester of nights. Under `ulimit -f`, 60,144 of 904,480 bytes stayed under the final name, and `rules check` accepted them.

**Cause.** The `rules` commands and `generate` wrote in place, and cleaned up only after an error. `generate --force` also emptied the old file first.

**Fix.** They write a hidden file, sync it and then name it, as `optimize` does. A library still never replaces a file. `generate` still writes through a link, and into a pipe.

**Cost.** Two syncs for each file, not timed. A command that dies leaves hidden `.part` files, which only `optimize` or `fetch` into that folder removes.

**Test.** `a_command_that_dies_in_its_write_leaves_no_part_of_a_library_or_circuit`, seen to fail.
