# The checks of 0.3.0

Testers, which are models, ran these on `2d7b69f7`, on one machine of 32 cores that builds shared. Its load average reached 600, and its host took up to half of its time.
That was a mistake: most failures then needed a rerun to be judged, and some got none.

| Check | Outcome |
|---|---|
| A record of requests against every promise: 8 runs, 176 faults, 90,686 confirmed saves, 31,769 reads and 253 jobs | No loss and no wrong answer. 443 of 16,881 checks of timing failed, 441 of them in runs whose load passed 600. The tester corrected two of its checks as too strict. The checker caught each of 14 planted faults, but missed one in each of two runs. |
| Four chained nights of 90 s on 40 nodes, with an imported library, and nodes killed, paused, cut off and wiped | All on time and fresh, from 232,816 to 109,871 two-qubit gates |
| Eight such nights on starved cores | Six exited with 1, two were late, and four mostly stale. All 620 results of the twelve nights verified, and none got worse. |
| Data folders of the four releases | They opened, and survived the replacement of every disk. |
| `checks full`, 110 of 115 scenarios | 93 held at once, and 13 in a rerun. The judge of `round-left-behind` was wrong, and is mended. `huge-batch`, `asleep-two-dead` and `asleep-damaged` failed on time or gain. The five `crowd-*` were not run. |
| The 245 scripts of earlier finds | 223 passed at once, and 7 in a rerun. See below. |

| Scripts that did not exit with 0 | Why |
|---|---|
| `k39-dead-wardens-leave-circuits-unsearched`, `free-layout-of-many-files-overruns-time`, `completed-edition-carries-nothing`, and the region of `lost-results` | Known issues |
| `unchanged-result-overruns-time` | It took 21.1 s of 20 on three cores. |
| `k8-best-goes-back-between-runs` | The older best is marked stale, which is allowed. |
| `documented-proof-format` | It writes the encoding of an old page. |
| `unclosed-job-hides-a-loss`, `old-job-replaces-cheaper-result`, `upgraded-catalogue-on-two-machines` | A fix prevents the set-up. |
| `fresh-result-beaten`, `group-cannot-move`, `rewrites-file-outgrows-its-reader`, `rewrites-overrun-time`, `job-id-collision` | They missed their set-up, and gave no verdict. |
