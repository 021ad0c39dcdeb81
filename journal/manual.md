# A manual for users, and notes beside the code

**Problem.** `docs/` had 218 kB in 34 pages, and the aim was 130. Pages gave a rare corner as much room as the task, repeated `--help`, and explained the scheduler to people who only run jobs.

| Option | Outcome |
|---|---|
| Shorter sentences | Done in an earlier release. It gave riddles, such as "Nothing tells two thirds of the listed nodes that are wiped from a first start". |
| Plainer sentences and a glossary, in the same pages | Easier to read, and longer |
| **Pages by the reader's task, each fact once** | 124 kB in 23 pages |

Of the 94 kB that left `docs/`, **54 were cut and 40 were moved.**

- **Cut:** tables of options that `--help` and Python's docstrings have, what an error or `status` says when it happens, facts that stood on two or three pages, and the scheduler's rules, which its modules and their entries here describe.
- **Moved,** to the README of the code that does it: the map of the crates, owners and regions, the store's protocol, the simulation, and the rare cases of the passes, the importer, the client, layouts and the reader.

Later figures, fixes and issues brought it to 129 kB.

The proof's format has a quarter of what is left. It was not shortened, since each sentence binds a checker. To find lost facts, a script listed each name and each figure with a unit that the old pages had and no page has now, and that list was read. It cannot find a lost sentence that has neither. The promise check then needed one, on what `store best` shows without control, and a second reading put back five more.
