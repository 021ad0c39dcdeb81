# `layout.two_qubit` left out Quantinuum's kept calls

- **Found by** a tester of the connectors.
- **How it showed.** For one `cp` with `--layout free`, the report and `verify --json` counted 0 once it was placed and 2 after the search.
- **Cause.** Kept calls are fences. Their cost was added to `before` and `after` only.
- **Fix.** Both places add it to the layout's count too.
- **Cost.** None.
- **Test.** `test_a_layouts_count_has_the_kept_calls`.
