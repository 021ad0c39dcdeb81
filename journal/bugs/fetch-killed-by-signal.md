# Ctrl-C killed `fetch` outright

**Found by** a tester of the clients.

**How it showed.** A signal while `fetch` wrote left `.part` files and no report.

**Cause.** Only `optimize` handled signals.

**Fix.** `fetch` shares that handler and its deadline. It goes on for 3 s, reports the other circuits as failures, removes its
unfinished files and exits with 130.

**Cost.** It ends up to 3 s after the signal.

**Test.** `a_signal_ends_a_fetch_with_its_code_and_the_cause`, in `crates/regraft/tests/local/folder/waits.rs`.
