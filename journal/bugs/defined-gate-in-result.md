# A result held a gate that the library only defines

**Found by** a tester of proofs, and a tester who ran random libraries.

**How it showed.** With the library that `docs/rules.md` prints, any input with an `x` gave exit 0 and a result that
`verify` refused. The result held `x`, which that library defines as two `sx` but does not declare. The circuit was still equal.

**Cause.** Declared and defined gates share one space of kinds, and each user of the rules had to filter them. Four did not,
so the first pass took the lemma `sx; sx -> x` for a merge.

**Fix.** `Library::may_hold` says which gates a graph may hold, and `usable_rules` is the only list of rules that the search can
get. The store refuses a client's rewrite that makes another gate, and such a rewrite in a `--rewrites` file is left out.

**Cost.** None for the built-in libraries, whose rules are all usable.

**What was not done.** The checker does not refuse such rewrites, since logs of the earlier release that hold one must still open.

**Tests.** `the_library_of_the_manual_gives_results_that_verify` and `listed_rules_that_make_a_defined_gate_leave_none_in_a_result`,
in `crates/regraft/tests/local/rules.rs`.
