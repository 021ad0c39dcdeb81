# `fetch --inputs` ignored the file of a placed or `unchanged` circuit

**Found by** the testers of jobs, of layouts, of the operator's tools and of clients' records.

**How it showed.** Given a file with other gates, `fetch` wrote a placed job's result with exit 0. For an `unchanged` result it wrote the stored
statements, and not the file's. A `--coupling` was not looked at for a placed circuit.

**Cause.** The check compared the file with the stored circuit, which for a placed job is not the input, so it was skipped. An `unchanged` result
came from the text that the job had stored.

**Fix.** The file is compared with the input that the placement stores, and the layout is replayed from the file. The placed circuit is held to the given
map by `check_placed`, as in `verify`. The baseline is always made from the file.

**Cost.** None without `--inputs`. A placed job is refused if the file's kept statements differ, since its route was chosen for them.

**Test.** `fetch_holds_placed_and_unchanged_circuits_to_their_files`.
