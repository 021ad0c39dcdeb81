# Journal

One entry for each design decision: the problem, the options with their measurements, and what went
wrong. Figures are those of the day; the current ones are in [performance](../docs/performance.md).
*The prototype* is a throwaway one-core annealer that came before this repository and is not in it.

## The whole

- [The job, and the number that we chase](job-and-target.md)
- [What we took from port diffs and from equality saturation](source-and-equality-saturation.md)
- [One circuit on a thousand machines](thousand-machines.md)
- [Public circuits against the release](public-circuits.md)
- [Past runs, up to `b029919`](past-runs.md)

## Circuits

- [Exact angles](exact-angles.md)
- [Reading OpenQASM](reading-openqasm.md)
- [Files that users' tools write](dialects.md)
- [When a file's own gate is the standard one](standard-gates.md)
- [Generated circuits](generated-circuits.md)
- [The Python passes](python-passes.md)

## Rules

- [Proving rules at load](rule-soundness.md)
- [Which circuits the generator pairs up](rule-enumeration.md)
- [Choosing the 8,000 rules](rule-selection.md)
- [Lemmas: the whole search for any library](lemmas.md)

## Annealing

- [Matching modulo commutation](matching-modulo-commutation.md)
- [Temperature, energies and the shape of a walk](temperature.md)
- [Short proofs from long walks](short-proofs.md)
- [Pruned proofs, and a cap on a walk's moves](pruned-proofs.md)
- [Matching a batch of tries without branches](batched-matching.md)
- [A scout that is ten to thirty times faster, and that no proof can follow](scout.md)
- [The scout again, with a prover](scout-with-proof.md)
- [A faster scout, and longer treks](scout-speed.md)
- [Shorter paths between two wires](two-wires.md)

## Searching a tile

- [The first pass: far rotations, and as few diffs as possible](first-pass.md)
- [Planners propose, provers prove](shared-provers.md)
- [One prover for CNOTs, X and Rz](linear-prover.md)
- [Carrying swaps to the end](swaps.md)
- [Joining fans](fans.md)
- [Sharing xors between wires](shuttles.md)
- [Stacking rows of Toffolis](stacks.md)
- [Toffolis that cancel in pairs](toffoli-pairs.md)
- [Compute, use, uncompute](mirrors.md)
- [Runs of multi-controlled gates, by their path sums](path-sums.md)
- [Rerouting the columns of a table](reroutes.md)
- [Decoding more of a table](table-columns.md)
- [Tangles of xors](tangles.md)
- [Pauli networks](pauli-networks.md)
- [Layers of commuting phases: webs and braids](layers.md)
- [Periods: a ring and a mirror](periods.md)
- [One circuit, many spellings](spellings.md)
- [Swaps in cz and ecr](alignment.md)
- [A faster first pass, and cheap gains first](first-pass-speed.md)
- [Budgets for the stages, and the regression on two million gates](stage-budgets.md)
- [Wins wait in the tile, and are folded on the way out](backlog.md)
- [Windows that are not convex](windows.md)
- [Reuse: two indexes, shapes without angles, and the order of discovery](reuse.md)
- [One memory of rewrites for all threads](shared-memory.md)
- [How hard to search](effort.md)
- [Sharing time between walks and scouts in a crowd](sharing-time.md)
- [Two more ways to steer walks, neither kept](where-to-walk.md)
- [Circuits that repeat: who gets an opening, for how long, and a race](races.md)
- [Late in a search: many small changes, measured at once](late-walks.md)
- [The search with and without each part](search-ablations.md)
- [Keeping the T count at or below the input's](rotation-counts.md)

## Routed circuits

- [Which circuits stay on their own qubit pairs](routed-by-default.md)
- [Routing anew](routing.md)
- [Pauli networks on the device](device-networks.md)
- [Refining routes](refining-routes.md)
- [Swaps that a compiler has merged or respelt](merged-swaps.md)
- [Chains and lattices that stay on their pairs](parity-checks.md)

## Extraction

- [Choosing diffs: at once if possible, by component if not](extraction.md)
- [Refusing cycles in a graph that is edited in place](cycle-refusal.md)
- [Tiles: a sweeping front, and the far side of long edges](tiles.md)
- [One extractor for a crowd: replaying real runs](extractor-speed.md)
- [Why small tiles were inefficient: not the seams](crowds.md)

## Checking

- [The ledger and the check of selections](ledger.md)
- [The proof file](proof-format.md)
- [The serial path of a diff](diff-pipeline.md)
- [Cheaper checks, and why not several times cheaper](cost-of-checking.md)
- [A client that does not hold its proofs](client-memory.md)

## The store

- [Replication: streams and version vectors, not gossip of batch hashes](replication.md)
- [A save needs three machines](three-machines.md)
- [Four of five go on, stale](four-of-five.md)
- [Damage costs its own frame](damage.md)
- [Cheap groups](cheap-groups.md)
- [Proofs spread by hash: built, measured, removed](proofs-by-hash.md)
- [History on disk: our own index, verified and never synced](history-on-disk.md)
- [Replaying proofs on a replica's other cores](prover.md)
- [Slow saves and growing memory, on real machines](store-stalls.md)
- [What a node spends when it is not searching](quiet-nodes.md)
- [How a node knows what it holds](membership.md)
- [The transport, and how a client finds a live replica](transport.md)
- [Nodes behind slow links](slow-links.md)

## Running a job

- [Scheduling without a master](scheduling.md)
- [Leases: keeping workers busy without doing work twice](leases.md)
- [One circuit, hundreds of workers](turnstile.md)
- [Hundreds of machines on one circuit: what limits them](scale-runs.md)
- [A crowd in slow motion](slow-motion.md)
- [The least time for two million gates on one-core machines](roofline-of-scale.md)
- [Regions: one circuit in many groups](regions.md)
- [A steward changes by a saved takeover](takeovers.md)
- [One flow control](flow-control.md)
- [The first pass gets the largest tiles](first-pass-tiles.md)
- [The opening of a huge circuit: no seams, or many](opening.md)
- [Who sees to a circuit that nobody is looking at](wardens.md)
- [Ending on time](deadline.md)
- [A deadline that compares no two clocks](job-time.md)
- [Replacing a circuit and its proof together](replacing-results.md)

## Testing

- [Testing the promises: a simulation and a model check, and why both](simulation-and-model.md)
- [Checking the promises from outside](promise-check.md)
- [Fuzzing the log, the framing and a job's records](fuzzing-jobs.md)
- [The Slurm and systemd examples, tried](slurm-and-systemd.md)
- [Merge blow-up, causal gaps and hot regions, measured](failures-of-scale.md)

## Bugs

One entry for each: who found it, how it showed, its cause, the fix, its cost and its test.

- [A 33rd new job waited for an older one's first pass](bug-33rd-new-job-waited.md)
- [A copy from before a whole restore deletes a job again](bug-abandoned-deletion-came-back.md)
- [`status` gave no advice when ready replicas shared a machine](bug-advice-counts-replicas.md)
- [A healthy job that lacked time got a `fault`](bug-ample-time-misjudged.md)
- [`verify` accepted two inputs in another order](bug-annotation-taken-for-a-gate.md)
- [A worker on a slow link asked for ever more first passes, and got none](bug-asks-flooded-a-slow-link.md)
- [A group that began asleep never extracted its last diffs](bug-asleep-never-extracts.md)
- [`barrier;` held only the qubits named before it](bug-bare-barrier.md)
- [A small file that expands ended a long job at once](bug-batch-ends-at-once.md)
- [A round that did not fit made nodes refuse new circuits for good](bug-berths-refused-a-circuit.md)
- [The best depended on when the extractor began](bug-best-depends-on-timing.md)
- [A written best was replaced by the bare input](bug-best-fell-back-to-input.md)
- [A fresh best was lost when disks were replaced after a closing](bug-best-lost-after-half-closing.md)
- [A better selection hid that a round's pick was lost](bug-better-selection-hides-lost-pick.md)
- [A Braket result gained a qubit](bug-braket-result-gained-a-qubit.md)
- [A kill during a rerun left a damaged proof](bug-bridge-of-two-proofs.md)
- [Added machines never widened a small catalogue](bug-catalogue-never-widens.md)
- [Catch-up fetched each page many times](bug-catch-up-fetched-pages-again.md)
- [A cheaper result gave way to a dearer one over braces](bug-cheaper-result-in-other-words.md)
- [A cheaper result on other pairs was replaced with no copy](bug-cheaper-result-off-the-map.md)
- [A cheaper result that verified was replaced by a worse one](bug-cheaper-result-replaced.md)
- [The promise check missed answers that were wrongly fresh](bug-check-missed-stale-answers.md)
- [The promise check wanted a final result to be stale](bug-check-refused-a-final-result.md)
- [A run could keep its own checkpoint](bug-checkpoint-kept.md)
- [Cirq could not read an OpenQASM 3 result with `ecr`](bug-cirq-could-not-read-ecr.md)
- [The client key could make a wiped replica ready](bug-client-could-found-old-group.md)
- [A client that could not reach one node never closed that node's groups](bug-client-cut-from-steward.md)
- [A running client could not follow a move through its spare](bug-client-ignored-spares.md)
- [A client aborted on a batch that its budget had admitted](bug-client-outgrew-its-budget.md)
- [A running client followed its circuit no further after a restore](bug-client-stuck-after-restore.md)
- [Stalled files and late work ignored `--time` and signals](bug-client-waits-without-deadline.md)
- [A machine whose clock had fallen back to 1970 was shut out](bug-clock-at-1970.md)
- [A job's end shut out saved diffs, and called the result fresh](bug-closed-before-extraction.md)
- [A circuit with a majority and a steward ended stale](bug-closing-waited-for-silent-replicas.md)
- [A failed read of the cluster file was never repeated](bug-cluster-file-read-once.md)
- [A client near its memory limit now and then lost a result](bug-compression-did-not-wait-for-memory.md)
- [A final best was confirmed after its client had ended](bug-confirmation-cut-off.md)
- [A copy that has run apart deletes a job of the original](bug-copy-of-another-history.md)
- [A report took its counts from a replica that was cut off](bug-counts-from-cut-off-replica.md)
- [A map was not applied to gates in fences](bug-coupling-skips-fences.md)
- [After a cut circuit had moved, `fetch` still needed old replicas](bug-cut-circuit-needs-old-replicas.md)
- [A worker that was cut off while it rested idled for 12 s](bug-cut-off-worker-rested.md)
- [Workers that were cut off looked like a lack of time](bug-cut-off-workers-exit-0.md)
- [The CZ stage planned with rules that its library lacked](bug-cz-stage-without-its-rules.md)
- [Other users could read the data folder](bug-data-folder-readable.md)
- [A worker that died with a reported harvest kept its tile for 20 s](bug-dead-holder-keeps-tile.md)
- [A library that defines `h` with T gates raised the T count](bug-defined-gate-hid-rotations.md)
- [A result held a gate that the library only defines](bug-defined-gate-in-result.md)
- [A kept definition lost its annotation](bug-definition-lost-its-annotation.md)
- [A gate under two modifiers got no result](bug-definitions-reordered.md)
- [The client of a deleted job founded groups until its deadline](bug-deleted-job-goes-on.md)
- [A deleted job's claim made an empty cluster refuse a circuit](bug-deleted-job-kept-its-claim.md)
- [A closed group confirmed diffs that could never be chosen](bug-diff-saved-after-closing.md)
- [`cluster down` killed an unrelated process](bug-down-kills-a-stranger.md)
- [Any download on its node kept a worker with a stuck steward](bug-download-hid-a-stuck-steward.md)
- [A rerun replaced an earlier release's cheaper result, and its annotated page](bug-earlier-folder-overwritten.md)
- [An earlier job's right result did not read back, even with `--force`](bug-earlier-job-did-not-read-back.md)
- [`fetch` wrote an earlier job's gates, which Braket computes otherwise](bug-earlier-job-in-braket.md)
- [Four intact replicas never saved, and a wiped one counted at its second start](bug-empty-disk-misjudged.md)
- [An empty selection became a cut circuit's best](bug-empty-group-beats-rounds.md)
- [Replacing a moved circuit's old machines made it unfetchable](bug-empty-group-hides-spare.md)
- [A result was final before its extractor's review](bug-end-without-review.md)
- [A job that had ended kept later ones out](bug-ended-job-held-memory.md)
- [`verify` refused right results of `e74ece1` for files with no include](bug-equal-braket-results-refused.md)
- [`store export` failed after a move, though `fetch` worked](bug-export-after-move.md)
- [`store export` left its scratch folder on a signal](bug-export-left-scratch.md)
- [`store export` of a region said "the data ends too soon"](bug-export-of-a-region.md)
- [`store export` refused the circuits of jobs and of earlier releases](bug-export-with-another-library.md)
- [A short job ended stale because its client was far away](bug-far-client-ends-stale.md)
- [Two kept calls of different gates became calls of one](bug-fences-of-one-text.md)
- [Gates in fences gave no direction, and the passes did not hold them to a map](bug-fences-off-the-map.md)
- [`fetch` failed after a move while the old group was away](bug-fetch-after-move.md)
- [Ctrl-C killed `fetch` outright](bug-fetch-killed-by-signal.md)
- [A fifth new job waited for an older one's first pass](bug-fifth-new-job-waited.md)
- [A final best is beaten after two restores beside an absent node](bug-final-best-beaten-by-four.md)
- [`fetch` beat a result that `optimize` had called fresh](bug-final-result-beaten.md)
- [The first `cluster init` after an upgrade undid edits of `cluster.toml`](bug-first-init-undoes-edits.md)
- [The first `cluster init` after an upgrade undid edits of `store`, `search` and `threads`](bug-first-init-undoes-settings.md)
- [Every idle worker did the first pass of one small circuit](bug-first-pass-of-small-circuit-repeated.md)
- [Half of a huge batch was never searched](bug-first-turns-too-long.md)
- [One flipped bit lost a large note](bug-flipped-bit-in-large-note.md)
- [A kept Braket gate passed an integer to a copied one](bug-float-factor-dropped.md)
- [The Qiskit pass raised `OverflowError` on a partly bound circuit](bug-folded-expression.md)
- [The wait for the output folder's lock had no end](bug-folder-lock-hang.md)
- [A node stayed with a catalogue replica that was cut off or stalled](bug-followed-lagging-catalogue.md)
- [A client followed a catalogue that a restored node kept alone](bug-followed-outdated-catalogue.md)
- [Another cluster's catalogue was merged](bug-foreign-catalogue-merged.md)
- [A user's own report was replaced](bug-foreign-report-replaced.md)
- [An index with forged checksums passed a start](bug-forged-index-passed-a-start.md)
- [A log with forged checksums passed a start](bug-forged-log-passed-a-start.md)
- [A gain was never chosen once its ancestors were forgotten](bug-forgotten-ancestors.md)
- [A fresh best was lost when four replicas took a closure without the fifth](bug-four-closed-too-early.md)
- [Under a `ulimit`, a second job aborted nodes that were empty](bug-freed-memory-stayed-mapped.md)
- [A read was fresh though saved diffs were still unweighed](bug-fresh-before-extraction.md)
- [A beaten answer was called fresh](bug-fresh-without-evidence.md)
- [A full disk could still end every start, or keep the catalogue stopped](bug-full-disk-ended-every-start.md)
- [No job could be deleted once the disks were full](bug-full-disks-could-not-be-emptied.md)
- [A batch that full disks kept out of the store exited 0](bug-full-disks-no-fault.md)
- [A node with a full disk was given new circuits](bug-full-node-gets-circuits.md)
- [A node whose disk had filled exited at every start](bug-full-node-never-starts.md)
- [The report's gain was lost or counted twice at a takeover](bug-gain-counts-lost.md)
- [A circuit placed on the catalogue's machines could not move](bug-group-on-the-catalogue.md)
- [A group on two machines went on saving](bug-group-on-two-machines-saved.md)
- [A group that answered and could not save was called busy, and is not moved](bug-group-that-answers-and-cannot-save.md)
- [`fetch` took its guess at an earlier job's directions for the map](bug-guess-became-the-map.md)
- [A circuit was halted for a round that did not fit](bug-halted-without-room.md)
- [Closing the terminal lost a local run's search](bug-hangup-lost-the-search.md)
- [Harmless names were refused](bug-harmless-names-refused.md)
- [A worker's harvest aborted its node](bug-harvest-aborted-a-node.md)
- [In a batch, a valid file with no header failed with a false syntax error](bug-headerless-line-misread.md)
- [The test of a huge batch needs a quick machine](bug-huge-batch-test-needed-a-quick-machine.md)
- [A terminal that had hung up, or a non-blocking pipe, gave exit 2](bug-hung-up-or-non-blocking-output.md)
- [Workers idled from the end of a round that nothing followed](bug-idle-after-round.md)
- [`cluster init` and `cluster up` could replace keys that were in use](bug-init-replaces-keys.md)
- [`cluster init` undid a replacement](bug-init-undoes-a-replacement.md)
- [Arguments lost their types on the way to Braket](bug-integer-arguments.md)
- [An interrupted pass left its job on the cluster](bug-interrupted-pass-left-its-job.md)
- [One replica's invalid record stopped all its peers](bug-invalid-record-stopped-peers.md)
- [The names in a kept definition captured the file's own](bug-invented-names-captured.md)
- [A node whose host name has only an IPv6 address could not be reached](bug-ipv6-name.md)
- [Two jobs could share an ID](bug-job-id-collision.md)
- [Braket divided a kept gate's parameter as an integer](bug-kept-gate-divided-integers.md)
- [A rerun kept an earlier release's result with more T gates than its input](bug-kept-result-had-more-t-gates.md)
- [A kept result had the idle qubits of another input](bug-kept-result-idle-qubits.md)
- [Verifying an earlier result overran `--time`](bug-kept-result-overruns-time.md)
- [Keys never expire](bug-keys-never-expire.md)
- [A batch that did not fit in memory killed the client](bug-large-batch-killed-the-client.md)
- [A file whose text only just fitted ended the search of its batch](bug-large-text-ended-its-batch.md)
- [A job ended stale after a takeover on a busy machine](bug-last-review-had-no-slack.md)
- [Gain that was saved after a round's cut had to be found again](bug-late-gain-not-carried.md)
- [A late round took the workers off the current one](bug-late-round-wins.md)
- [A selection was called invalid, and then saved](bug-late-selection-called-invalid.md)
- [A client that had used up its time said that it could not reach the cluster](bug-late-start-blamed-the-cluster.md)
- [A later definition changed an earlier call](bug-later-definition.md)
- [`verify` accepted malformed lemmas, and `explain --lemma` any input](bug-lemmas-unchecked.md)
- [The library of a kept job was removed while its folder was away](bug-library-pruned-on-a-guess.md)
- [A replaced node was sent the rule library for every circuit](bug-library-sent-for-every-group.md)
- [A block's alias did not hide a register](bug-local-alias-did-not-hide.md)
- [A batch kept another run out of its folder](bug-lock-starved-second-run.md)
- [A small bridge held `verify` for minutes](bug-long-bridge.md)
- [Long first turns left half of a batch unsearched](bug-long-first-turns-left-no-time.md)
- [Sums of symbols took memory as the square of the circuit](bug-long-sums.md)
- [A round that had lost every log gave way to a worse one, marked fresh](bug-lost-round-looks-restored.md)
- [Sending all but stopped with thousands of cut circuits](bug-many-cut-circuits.md)
- [A circuit of many regions read as stale with no fault](bug-many-regions-read-stale.md)
- [A node with many threads on a slow link got no first pass](bug-many-threads-on-a-slow-link.md)
- [The map check misjudged some loops](bug-map-check-of-loops.md)
- [A gate on a pair that only the map has went either way](bug-map-without-directions.md)
- [The client's memory budget refused what fitted, and still let many threads abort](bug-memory-budget-refused-what-fits.md)
- [A node's memory rose from job to job, though each was deleted](bug-memory-rose-over-deleted-jobs.md)
- [Merging another run's rewrites overran `--time`](bug-merge-not-in-reserve.md)
- [The sizes of mirror batches overflowed](bug-mirror-sizes-overflowed.md)
- [A saved parent was called missing while its holders were down](bug-missing-by-a-minority.md)
- [A missing library was taken for a damaged root](bug-missing-library-taken-for-damage.md)
- [`verify` accepted a changed phase under a control in a copied definition](bug-modifier-in-copied-body.md)
- [`--regions 2` on a circuit of one gate did not end early](bug-more-regions-than-gates.md)
- [A data folder that was moved under its node was made anew](bug-moved-folder-made-anew.md)
- [A diff was saved on two machines after a node moved](bug-moved-node-counted-twice.md)
- [Circuits that had moved and were never searched had no fault](bug-moved-unsearched-exit-0.md)
- [A mover that died left no spare](bug-mover-died-before-its-spare.md)
- [A subroutine was taken for a gate, and a variable for a constant](bug-names-misread.md)
- [Two inputs whose names are not UTF-8 shared one result](bug-names-not-utf8.md)
- [A fresh best was lost when one disk was replaced beside a half-saved closure](bug-new-disk-closed-too-early.md)
- [A new job got no worker during the first passes of an older one](bug-new-job-waits.md)
- [New jobs used up the reserve of a full catalogue, and then none could be deleted](bug-new-jobs-ate-the-reserve.md)
- [The nightly unit never deleted the job of a killed client](bug-nightly-leaks-a-job.md)
- [A cut circuit without its first round had a fresh best](bug-no-first-round-read-fresh.md)
- [No node moved a lost circuit while the catalogue's reads were stale](bug-no-move-with-four.md)
- [No round began after a restart that one catalogue node missed](bug-no-rounds-with-four.md)
- [A library that cannot turn a gate round gave no result](bug-no-rule-to-turn-a-gate.md)
- [A large circuit or batch ended stale with no fault](bug-no-time-for-a-review.md)
- [A new disk held every circuit in memory, and libraries stayed for good](bug-node-growth.md)
- [A batch within the limits aborted every node](bug-node-memory-unbounded.md)
- [A move by a node saved no spare](bug-node-saved-no-spare.md)
- [What a user had added inside a report was overwritten](bug-notes-inside-a-report-lost.md)
- [A catalogue with some history made every result stale](bug-old-catalogue-makes-stale.md)
- [An old cluster file with named nodes on two machines forgets `--allow-few-hosts`](bug-old-file-forgets-few-hosts.md)
- [A node restored with the file of a catalogue of one confirmed saves alone](bug-old-file-saved-alone.md)
- [`fetch` of an earlier release's job went against its input's directions](bug-old-job-lost-directions.md)
- [`fetch` returned an earlier release's job that was not equal to its input](bug-old-job-misread.md)
- [`fetch` of an earlier job with swaps went against a one-way map](bug-old-job-with-swaps.md)
- [An old `owner` file was believed too much and too little](bug-old-owner-file-misread.md)
- [Takeovers of long ago delayed the next](bug-old-takeovers-delayed-the-next.md)
- [A circuit with no client was never moved if its three watchers were dead](bug-orphan-never-moved.md)
- [A rerun with an imported library replaced a cheaper result, with no copy](bug-other-numbering-of-gates.md)
- [A node that sought a peer at its former address looked ready](bug-outdated-address-looked-ready.md)
- [A node that had missed the new cluster file looked ready](bug-outdated-node-looked-ready.md)
- [A file's own `ccz` or `swap` came back off its device](bug-own-definition-left-its-device.md)
- [A file was refused for a gate called `rz_custom`](bug-own-gate-taken-for-renamed.md)
- [A Braket file with its own `i` or `v` was refused](bug-own-i-refused.md)
- [A file's own `crz` got a float for an integer](bug-own-standard-gate-got-a-float.md)
- [Commands panicked if they could not start a thread](bug-panic-without-a-thread.md)
- [A parameter with a gate's name cost the result](bug-parameter-taken-for-a-gate.md)
- [Qiskit permuted the angles of a kept gate with 11 parameters](bug-parameters-out-of-order.md)
- [A killed client's unfinished files stayed for good](bug-parts-of-killed-clients.md)
- [The Qiskit pass raised KeyError on graph states](bug-pass-braket-names.md)
- [Each call of a pass left a job on the cluster](bug-pass-leaves-jobs.md)
- [The Qiskit pass hung on a few hundred parameters](bug-pass-many-parameters.md)
- [Both passes raised ValueError on pi times a parameter](bug-pass-pi-times-parameter.md)
- [A pause across the deadline threw a whole run away](bug-pause-discarded-batch.md)
- [The test of a paused client failed now and then](bug-paused-client-test-hung-up.md)
- [PennyLane's OpenQASM 3 reader takes an input, and not its result](bug-pennylane-cannot-read-results.md)
- [Fences lost their phase](bug-phase-of-fences.md)
- [The Qiskit pass's result took minutes to bind](bug-phase-slow-to-bind.md)
- [A long file was lowered differently on several threads](bug-pieces-read-otherwise.md)
- [`(-pi)**17` was refused as not real](bug-power-of-a-negative-number.md)
- [A fractional power of zero was refused](bug-power-of-zero.md)
- [The page on proofs did not describe the bytes](bug-proof-format-page.md)
- [The pytket pass did not cancel a rotation against its inverse](bug-pytket-inverse.md)
- [pytket read a Quantinuum result with `cp` as another circuit](bug-pytket-misread-cp.md)
- [The pytket pass broke a circuit that reads the shot number](bug-pytket-shot-number.md)
- [A race switched the stages' budgets off](bug-race-switched-budgets-off.md)
- [A read error beside two new disks gave an empty circuit as fresh](bug-read-error-beside-new-disks.md)
- [A passing read error erased an intact log](bug-read-error-cut-the-log.md)
- [An unread terminal, or a slow reader of the log, held a run past `--time`](bug-readers-held-the-end.md)
- [A node was `ready` without its data](bug-ready-without-data.md)
- [A redefined gate under a kept modifier was refused](bug-redefined-gate-under-a-modifier.md)
- [A diff that a cycle kept out was not tried again](bug-refused-diff-not-tried-again.md)
- [A round that did not fit left its first regions behind](bug-refused-round-leaked-groups.md)
- [A refused `cluster up` replaced an earlier release's keys](bug-refused-up-replaced-keys.md)
- [Workers published nothing for 27 s in `regions-flood`](bug-regions-flood-stall.md)
- [Regions that were lost together moved one by one](bug-regions-moved-one-by-one.md)
- [An earlier release's right result was refused, and a rerun replaced it](bug-released-lowering-refused.md)
- [Many new jobs at once aborted a searching node](bug-reliefs-aborted-a-node.md)
- [A replica whose log was gone stayed ready](bug-removed-log-still-ready.md)
- [A file with two kinds of renamed gate gets no result (open)](bug-renamed-fences-sort-otherwise.md)
- [A file with two kinds of renamed gate got no result](bug-renamed-gates-sort-otherwise.md)
- [A repair could double a log](bug-repair-doubled-the-log.md)
- [A proof of 510 bytes took gigabytes](bug-replay-memory.md)
- [A report had the counts from the time of a move](bug-report-counts-stopped-at-a-move.md)
- [The report forgot a move if the old group ended best](bug-report-forgot-a-move.md)
- [A job was ended for address space that was only reserved](bug-reserved-heaps-ended-a-job.md)
- [A restart right after a deletion kept the job's library for good](bug-restart-kept-a-deleted-library.md)
- [Every start stayed in each acknowledgement](bug-restarts-grew-acknowledgements.md)
- [After a restore of the whole cluster, nodes were `recovering` for ever](bug-restore-leaves-unlisted-groups.md)
- [A job that outlived a restore gained nothing more](bug-restored-job-searches-lost-round.md)
- [After a restore, the best was a round that had no proof](bug-restored-round-without-proof.md)
- [After a restore across a move, `fetch` failed for good](bug-restored-spare-is-empty.md)
- [An input in the library's own gates came back at a higher cost](bug-result-dearer-than-input.md)
- [The writer made results that the reader took otherwise](bug-result-does-not-read-back.md)
- [A result did not load in its input's tool](bug-result-names-clash.md)
- [A result that did not verify was reported as checked](bug-result-not-read-back.md)
- [Retiring nodes destroyed a job that had been cut](bug-retiring-loses-rounds.md)
- [A library that defines `cx` in reverse gave results against the map](bug-reversed-definition-off-map.md)
- [A review aborted a node that was short of memory](bug-review-aborted-a-node.md)
- [A better rival of an old diff was not chosen, even by a review](bug-review-freezes-too.md)
- [A review lost the sequels of what it evicted](bug-review-lost-sequels.md)
- [After an upgrade, a better rival was never chosen if the best had more T gates than the input](bug-review-lost-to-a-best-over-the-bound.md)
- [A review missed gain that takes a diff and its child](bug-review-misses-families.md)
- [A review counted as done when nothing showed that it was owed](bug-review-taken-as-done.md)
- [A file of rewrites was replaced without a copy](bug-rewrites-file-replaced.md)
- [A full file of rewrites overran `--time`](bug-rewrites-overrun-time.md)
- [A run gave up on a shared `--rewrites` file while others were taking their turns](bug-rewrites-queue-given-up.md)
- [A damaged proof could be kept as checked](bug-rotten-proof-kept.md)
- [A round whose parent a restore had undone was the best, and could not be fetched](bug-round-without-a-parent.md)
- [A routed circuit came back off its device](bug-routed-off-device.md)
- [Rule files at the documented limits were refused](bug-rule-limits.md)
- [Many cancellations on one wire took quadratic time](bug-runs-of-placeholders.md)
- [Salvage dropped a diff whose parent only another replica had](bug-salvage-dropped-a-child.md)
- [A replica that lacks the memory to salvage stops](bug-salvage-stops-without-memory.md)
- [`store save` gave its lines no outcome if it could not look its group up](bug-save-gave-no-outcomes.md)
- [An earlier job's best was fetched as the bare input, marked fresh](bug-saved-best-fetched-as-input.md)
- [Setting up a search aborted a client that was short of memory](bug-search-setup-aborted.md)
- [A job was searched again after its deadline](bug-searched-after-deadline.md)
- [After a second move, `fetch` needed the first spare](bug-second-move-strands-spare.md)
- [A saved selection raised the T count of the best](bug-selection-raised-t-count.md)
- [Of two runs with one `--rewrites` file, the last erased what the other learned](bug-shared-rewrites-lost.md)
- [With `--tries`, short files of many gates were all read before their turns](bug-short-files-read-before-their-turns.md)
- [A moment's lack of memory took a group's majority](bug-short-wait-stopped-a-group.md)
- [A cut circuit moved with no spare of its own group](bug-silent-group-gets-no-spare.md)
- [A slow reader got half of the report](bug-slow-reader-cut-off.md)
- [A slow disk overran `--time`](bug-slow-sync.md)
- [Under a crowd, a new best came over 5 s after the extractor was lost](bug-slow-takeover.md)
- [A very slow worker kept a large first pass, and so cost more than a dead one](bug-slow-worker-kept-a-first-pass.md)
- [The Slurm example gave no result if a machine never started](bug-slurm-first-start.md)
- [The Slurm example searched nothing if only its first machine started](bug-slurm-nobody-searched.md)
- [A node that lacked the memory for its replicas died, and again at each start](bug-small-node-outgrown.md)
- [A slow reader on a socket got half of the report](bug-socket-reader-cut-off.md)
- [A client could not follow a spare from a selection that the spare lacks](bug-spare-lacks-the-clients-branch.md)
- [A batch of thousands was not read in time under a hardware library](bug-speller-for-each-input.md)
- [Spelling many parameters took quadratic time](bug-spelling-overruns-time.md)
- [A later fresh result is dearer once it is spelt](bug-spelt-best-is-dearer.md)
- [The report and `verify` counted a spelt input differently](bug-spelt-input-counted-twice.md)
- [A disk that stalled outside a sync was not noticed](bug-stall-outside-a-sync.md)
- [A circuit stayed on three stalled disks](bug-stalled-disks-looked-ready.md)
- [Stalled inputs kept later ones unread](bug-stalled-inputs-held-others.md)
- [With `--tries`, stalled inputs kept later ones unread](bug-stalled-inputs-with-tries.md)
- [Clients and nodes kept to a replica that answered but had no news](bug-stalled-replica-followed.md)
- [The wait for the catalogue ignored Ctrl-C and `--time`](bug-start-ignores-ctrl-c.md)
- [A circuit went unsearched while others got second turns](bug-starved-holder-kept-a-circuit.md)
- [A first pass that was starved in a job's last second passed for lack of time](bug-starved-in-the-last-second.md)
- [On a busy machine a short run gave up before it began](bug-starved-start-gave-up.md)
- [`status` left spares out of a circuit's `groups`](bug-status-omits-spares.md)
- [A job ends stale after a partition in its first pass](bug-steward-stalls-before-the-end.md)
- [A failed sync did not always stop the node, and a failed read did](bug-stop-judged-by-error-kind.md)
- [A replica that had been stopped could depose a steward that was well](bug-stopped-replica-deposed-a-steward.md)
- [After a whole restore, a replica that was stopped at the start was never listed again](bug-stopped-replica-never-relisted.md)
- [A steward that had been stopped handed a first pass out again](bug-stopped-steward-blamed-workers.md)
- [A steward that answered no request held a worker for 20 s](bug-stuck-steward-held-workers.md)
- [A first `init` that swapped the storing nodes advised `--allow-few-hosts`](bug-swap-advised-few-hosts.md)
- [One `swap` voided all directions of a one-way map](bug-swap-voided-a-map.md)
- [Symmetric gates came back against the input's direction](bug-symmetric-gates-turned.md)
- [The report's `t` rose with a library that defines `cx` by `ch`](bug-t-count-of-definitions.md)
- [A test's node could not listen on its port](bug-test-lost-its-port.md)
- [Some tests of nodes showed less than they seemed to](bug-tests-that-showed-nothing.md)
- [Some tests were weaker than they looked](bug-tests-weaker-than-they-looked.md)
- [Large inputs that were read side by side ended their job](bug-texts-read-side-by-side.md)
- [A client that ended for lack of memory filled the rest with threads](bug-threads-took-the-last-memory.md)
- [On five to seven machines, losing three can stop a group and the catalogue together](bug-three-of-seven-machines.md)
- [A library that could not be written whole stayed in place](bug-truncated-library-stayed.md)
- [`fetch` of a routed `b029919` job wrote a proof that `verify` called damaged](bug-turned-gate-in-a-version-2-proof.md)
- [With costs on one-qubit gates, a better best was dearer once written](bug-turning-had-a-cost.md)
- [Turns for reading failed three kinds of batch that had fitted](bug-turns-for-reading-refused-what-fitted.md)
- [Two empty disks waited for each other, circuit by circuit](bug-two-empty-disks-waited.md)
- [The passes refused operations that span qubits without coupling them](bug-uncoupled-operations-refused.md)
- [A cheaper result that could not be judged was replaced](bug-unjudged-result-replaced.md)
- [`verify` refused equal results of files with both `x` and `x_custom`](bug-unkept-gate-took-a-name.md)
- [A circuit that was out of reach held up workers](bug-unreachable-circuit-holds-workers.md)
- [A reader that never read blocked the program](bug-unread-log-blocked.md)
- [A circuit with an unreadable frame had a fresh best](bug-unreadable-frame-read-fresh.md)
- [An input that was too large to be read aborted its batch](bug-unreadable-input-lost-its-batch.md)
- [Added nodes that had not started blocked new circuits](bug-unstarted-nodes-block-placement.md)
- [A log line that could not be written was a panic](bug-unwritable-log.md)
- [`cluster up` on a copy used the original's nodes](bug-up-on-a-copy.md)
- [`cluster up` could not start the nodes of a full disk](bug-up-on-a-full-disk.md)
- [A copy of an earlier release's folder kept the original's keys](bug-up-on-an-earlier-copy.md)
- [`cluster up` rewrote the file of an earlier release whose nodes were paused](bug-up-over-a-paused-release.md)
- [`cluster up` hung over nodes of an earlier release](bug-up-over-another-release.md)
- [`cluster up` could not add a node after one was retired](bug-up-reuses-a-name.md)
- [An upgrade took a small catalogue for leave to save on few hosts](bug-upgrade-guessed-few-hosts.md)
- [Nodes whose files had all gone founded their groups anew](bug-vanished-files-founded-anew.md)
- [Braket's noise simulator skipped the gates of a verbatim box](bug-verbatim-box-folded.md)
- [`verify` and the report gave different costs for an input on a one-way map](bug-verify-counted-swaps-unturned.md)
- [`verify` panicked on a valid proof](bug-verify-without-definition-lemma.md)
- [Circuits that waited for the nodes' memory held up the rest, and had no fault](bug-waited-for-memory-in-silence.md)
- [Circuits that waited for the nodes' memory crowded each other out](bug-waiting-circuits-crowded-each-other.md)
- [A steward whose review had no memory kept its office](bug-waiting-review-kept-its-office.md)
- [Later diffs stood in for one that was unweighed](bug-weighed-by-count.md)
- [Ten gates on a wide register ran nodes out of memory](bug-wide-registers.md)
- [The pytket pass turned `YYPhase` round in a wide circuit](bug-wide-yy-turned.md)
- [Workers stayed with a steward that was cut off from its group](bug-workers-stay-with-deposed-steward.md)
