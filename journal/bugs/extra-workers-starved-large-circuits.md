# Extra workers starved large circuits, and `stages` counted their waits

**Found by** a run of ten nights at once on 400 machines.

**How it showed.** There were up to 2,793 search threads on 400 cores. A circuit of 1.6 million gates got 22 s of search in 150 s. The report's `stages` added up to almost five times its `search_seconds`.

**Cause.** A node started an extra worker for each job that had a waiting circuit and that the node itself did not serve. With 3,000 circuits on 400 cores every job has such circuits for a minute, so each node started one for nearly every job. Stages were timed by the clock, which runs while a thread waits for its core.

**Fix.** An extra worker is for a job that nobody is known to search. Any other job gets one only if it is due in under half the time of a tile that the node has, and then the node at most doubles its threads. The stages of each harvest are scaled to its processor time.

**What lost.** A fixed cap on extra workers would break the promise that each new job gets a worker. Reading the processor's clock around each step of the search is a system call on its hottest path.

**Cost.** While all workers are in first passes, a job that has a worker and is no more pressed than theirs gets no more. Within one harvest, waits are shared among the stages by their length.

**Tests.** `a_job_that_has_workers_elsewhere_gets_one_extra_worker_and_only_if_it_is_pressed` (worker), `the_stages_of_a_thread_that_has_waited_for_its_core_add_up_to_its_processor_time` (job), and `test_stage_seconds.py`.
