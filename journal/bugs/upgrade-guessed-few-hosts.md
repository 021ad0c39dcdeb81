# An upgrade took a small catalogue for leave to save on few hosts

**Found by** a tester of the fix for [groups on two machines](group-on-two-machines-saved.md).

**How it showed.** A cluster that `b029919` began on two machines, and `e74ece1` grew to five, went on saving its catalogue on two.

**Cause.** A cluster file of version 2 does not record the flag, so it was inferred from a catalogue of under three. But `init` had rewritten version 1 files and kept their catalogue.

**Fix.** The flag is inferred only if the whole cluster stores on under three machines.

**Cost.** A cluster that began with the flag and has grown saves nothing until `cluster init` has widened its catalogue. One with three or more nodes on two machines must be
given the flag again if they have names or machines of their own: an edited address gives the very same file. Default names spell the addresses that
`init` saw, so those need nothing. The changelog has both steps.

**Tests.** `an_old_file_allows_few_hosts_only_if_it_must_have_been_made_so`, `an_old_file_on_two_machines_allows_few_hosts_if_its_names_show_that_it_began_so`.
