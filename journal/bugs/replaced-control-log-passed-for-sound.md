# A replaced log of control passed for sound

**Found by** a model tester, on 06930d9e.

**Symptom.** A job was deleted on three running nodes. An older copy was written over each node's `control/log-*` in turn, with `status --wait` between. Every wait passed. After a restart two nodes refused their own folders, and after `cluster recover` the job was back.

**Cause.** A status looked only at replicas' logs. Control's scrub wrote a log anew if it had been overwritten at the same length. One that was cut, replaced or removed it took for a folder that had been moved, and would come back.

**Fix.** One look, `Files::is_spoilt`, serves the scrub, each write and each status. All of the log is in memory, so a file that has changed in any way is opened again by name and written anew. The node's answer waits for that. Nothing is opened unless the data folder is still the node's, so a folder that has been moved away is still waited for, and the node is not ready meanwhile.

**Cost.** Two more calls of `stat` for each write of control's log. A status waits up to a second for a write that is under way, and the node is not ready if that is too short.

**Test.** `a_voter_is_ready_only_once_its_replaced_log_is_written_anew`.
