# A job was searched again after its deadline

**Found by** a reading of the manual's limits, and shown by a tester of the clients' record. The client and all nodes were killed 3 s into a job of 12 s. Nodes that
came back after the deadline searched for 9 s more.

**Cause.** A job's time is counted from readings in the catalogue, and nobody saves one while all are down.

**Fix.** A node that searches notes when each running job began, by its own clock, in the file `job-starts`. After a restart it does not search a job that is
past its deadline by that clock. It tells no other machine, and a new reading from the job's client overrules it, so a clock that was set costs only that node's share of
an orphaned job.

**Cost.** A small file is written when a job begins or ends. A node with an empty folder, or one that was down when the job began, goes by the catalogue's readings.

**Tests.** `a_job_whose_deadline_passed_in_a_power_cut_stays_closed_unless_its_client_speaks` and `a_job_goes_on_ageing_while_its_node_is_down` (job).
