# The first `cluster init` after an upgrade undid edits of `store`, `search` and `threads`

**Found by** a tester of the [fix for edited addresses](first-init-undoes-edits.md).

**How it showed.** A node was retired by `store = false` in `cluster.toml`. After an upgrade another node was added, and the retired one stored again.

**Cause.** Without `last-hosts`, which no earlier release wrote, the hosts file won.

**Fix.** Without that record the cluster file keeps each setting that is not the default, and the line gives the others. So a retired node stays retired, and a new `store=no` still retires one.

**Cost.** That once, taking `store=no` or `search=no` off a line, or changing its `threads`, has no effect; a note says to edit `cluster.toml`. An edit back to the default, against a line that says otherwise, still loses,
with a note: it looks just like a new setting on the line.

**Test.** `an_init_with_no_record_keeps_the_files_settings_and_takes_the_lines_new_ones`, seen to fail.
