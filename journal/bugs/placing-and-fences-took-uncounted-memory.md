# Placing and fences took memory that was not counted

**Found by** the testers of layouts and of stress.

**How it showed.** One file that routes to millions of gates failed every input of its batch. `fetch` ran out of memory on 16 circuits that were mostly barriers.

**Cause.** A circuit was routed, built, written and read back before it asked for memory. `fetch` sized a circuit by its announced cost, which leaves fences out.

**Fix.** A route is given up once it outgrows its reader's part of the spare memory, and is then tried alone. Rivals are searched only if they fit. The placed circuit asks for its memory before it is built.
`fetch` reads the number of gates from the stored circuit, which serves jobs of every release.

**Failed attempt.** The first fix counted 2,400 bytes a gate for the rivals, and its test failed 3 of 4 runs. Their searches took up to 3,300 on 150,000 random `cx`, so 6,000 are counted now. That is an estimate, and no bound.

**Cost.** `fetch` reads up to 1 MiB of each circuit twice.

**Tests.** `test_a_circuit_whose_route_outgrows_the_memory_fails_alone`, `test_fetch_counts_the_memory_of_barriers`.
