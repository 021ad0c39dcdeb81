# Are the replaced fault tests as strict?

Control and owners replaced the catalogue, closures and moves, and the tests of those. Someone who had written none of it compared the tests with real processes, and the judge of the promise check, with `d82d189`.
Of the unit tests of the removed mechanisms, only the list was read.

## The judge

| Rule | As strict? |
|---|---|
| A late `store best` may beat a final result | **No; mended.** It was meant to hold after a fault, but held in every scenario but the two that are marked calm. Now a fault must be on record. |
| An upgraded job need not gain | **No; mended.** Nothing compared a stale result after an upgrade with those before. That it no longer gains is by design. |
| A client that is cut off may write bare inputs | It promises less, by design. The exit code, the advice and a later final result that no earlier best beats are all demanded. |
| Four of five need `cluster recover` for a new job | It promises less, by design. Saves and stale marks are judged as before. |

## Tests

| Of | As strict? |
|---|---|
| `fetch_at_least` | **No; mended.** It compared two fields of one report, so a finished job could pass as stale. The caller now says which it must be. |
| A move after a restart that one node missed | **No; mended.** Its successor had no restart. `so_it_does_after_a_restart_that_one_voter_misses` has. |
| Advice when replicas share a machine | **No; mended.** Any further line passed. Now only one about control or lacking replicas does. |
| A paused extractor at a job's end | Stricter on finality, and by design weaker on gain. It now demands that the store keeps the confirmed diff. |
| Four of five after a power cut; rounds after such a restart | Weaker by design: they need `cluster recover`. The first also allows any further advice. |
| Reads without the catalogue | `fetch` has a test. For `store best` and `export` only the promise check has a rule. |
| All five replicas of a running group die; a client that is cut off in its last seconds | **No**, since the system had got worse. Both became known issues. |
| A folder that ran apart with the same keys; results that went back unnoticed | Likewise |
| A reported best that is lost | It shows nothing in a run that finds as much again. |
| Clocks that jump | Slightly weaker: `date` shows the shift, since a node no longer writes its time down. |
| An edited machine, a folder that cannot store, full disks | Weaker by design, by the 4 s that they sleep while control hears. |
| A job with no client | Weaker by the time that `submit` takes |
| Lost majorities, paused clients, second moves | Yes. They ask for a final result where a stale one did. Replacing every node after a successor is left to the simulation. |
| Dead coordinators, now owners; a death while carrying | Yes, with a harder fault in the second |
| Other forks, backups, growing, retiring, lost results, spelling | Yes. Most now compare bytes. |
| A client near its memory limit; shortages; full voters; unsearched groups; Ctrl-C | Yes |
| Closures, spares, claims, a small catalogue | The mechanisms are gone. The promise behind closures is now that every `fetch` gives the same bytes, which is tested. |
