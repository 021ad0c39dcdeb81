# Cutting `search` into crates

**Problem.** `search` had 37,600 lines, and its modules formed one circle. A change to any of them rebuilt all, and nothing said what may know what.

**Choice.** `tile` knows no method, `provers` builds on it, `passes` on both, and `search` drives them. Only code moved. Four knots held the circle together:

| Knot | Cut |
|---|---|
| The provers read the first pass's table of rules | They have their own part of it, `ProverRules`, which the first pass's table contains. |
| `Unproved`, `Standing` and three constants were needed below their modules | Moved down |
| Reuse took all of `Memory` | It takes the index. |
| The provers added methods to `Placer` | Two traits |

**Not chosen.** A comment on each item that became public. The three crates serve only the search, so they allow missing docs.
