# Owners that waited held the memory that others needed

**Found by** a tester, a model, with no fault.

**How it showed.** Three circuits of 1.2M gates on seven nodes of 1 GiB all came back with no gain, though one alone gained. And a job that filled five nodes left one of a higher priority no owner.

**Cause.** Control counted only the owner when it gave a circuit out, and nothing ever took memory back.

**Fix.** [A circuit gets an owner only if all of it fits](../admission.md), and an urgent one has others suspended.

**Tests.** `control::memory`, and `test_an_urgent_job_gets_room_and_the_one_that_filled_it_goes_on` on a real node.
