# On a busy machine a short run gave up before it began

**Found by** the project's own tests, in a CI run on a loaded machine. The deadline for loading, new in this release, caused it.

**How it showed.** `optimize --time 0s` exited 2 with "--time ran out before the rule library ... were loaded", with the built-in library.

**Cause.** Loading had 2 s at the least, which is meant for a file that stalls. Deriving a built-in library's lemmas counted against it, and against the grace for small inputs.

**Fix.** A built-in library is loaded first, with no limit. The grace for small inputs counts from the end of loading.

**Cost.** On a starved machine a run that is shorter than its start ends late, with a result.

**Test.** `a_starved_start_does_not_give_up_a_built_in_library`, in `crates/regraft/tests/local/folder/waits.rs`.
