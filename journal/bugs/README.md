# Bugs

One entry for each: who found it, how it showed, its cause, the fix, its cost and its test.

- [A 33rd new job waited for an older one's first pass](33rd-new-job-waited.md)
- [A copy from before a whole restore deletes a job again](abandoned-deletion-came-back.md)
- [`status` gave no advice when ready replicas shared a machine](advice-counts-replicas.md)
- [A healthy job that lacked time got a `fault`](ample-time-misjudged.md)
- [`verify` accepted two inputs in another order](annotation-taken-for-a-gate.md)
- [What answered but could not save looked well](answers-but-cannot-save.md)
- [A worker on a slow link asked for ever more first passes, and got none](asks-flooded-a-slow-link.md)
- [A group that began asleep never extracted its last diffs](asleep-never-extracts.md)
- [Four wrong assumptions about the outside](assumptions-about-the-outside.md)
- [`barrier;` held only the qubits named before it](bare-barrier.md)
- [A small file that expands ended a long job at once](batch-ends-at-once.md)
- [A round that did not fit made nodes refuse new circuits for good](berths-refused-a-circuit.md)
- [The best depended on when the extractor began](best-depends-on-timing.md)
- [A written best was replaced by the bare input](best-fell-back-to-input.md)
- [A fresh best was lost when disks were replaced after a closing](best-lost-after-half-closing.md)
- [A better selection hid that a round's pick was lost](better-selection-hides-lost-pick.md)
- [A Braket result gained a qubit](braket-result-gained-a-qubit.md)
- [A kill during a rerun left a damaged proof](bridge-of-two-proofs.md)
- [After a failed sync, a start acknowledged what was only in the cache](cache-after-a-failed-sync.md)
- [Carried diffs looked like a lost catalogue](carried-diffs-looked-like-a-loss.md)
- [Added machines never widened a small catalogue](catalogue-never-widens.md)
- [Catch-up fetched each page many times](catch-up-fetched-pages-again.md)
- [A cheaper result gave way to a dearer one over braces](cheaper-result-in-other-words.md)
- [A cheaper result on other pairs was replaced with no copy](cheaper-result-off-the-map.md)
- [A cheaper result that verified was replaced by a worse one](cheaper-result-replaced.md)
- [The promise check missed answers that were wrongly fresh](check-missed-stale-answers.md)
- [The promise check wanted a final result to be stale](check-refused-a-final-result.md)
- [A run could keep its own checkpoint](checkpoint-kept.md)
- [Cirq could not read an OpenQASM 3 result with `ecr`](cirq-could-not-read-ecr.md)
- [The client key could make a wiped replica ready](client-could-found-old-group.md)
- [A client that could not reach one node never closed that node's groups](client-cut-from-steward.md)
- [A running client could not follow a move through its spare](client-ignored-spares.md)
- [A client aborted on a batch that its budget had admitted](client-outgrew-its-budget.md)
- [A running client followed its circuit no further after a restore](client-stuck-after-restore.md)
- [Stalled files and late work ignored `--time` and signals](client-waits-without-deadline.md)
- [A machine whose clock had fallen back to 1970 was shut out](clock-at-1970.md)
- [A job's end shut out saved diffs, and called the result fresh](closed-before-extraction.md)
- [A fresh best went back when a replica started from a closed log](closed-log-with-a-low-ceiling.md)
- [A circuit with a majority and a steward ended stale](closing-waited-for-silent-replicas.md)
- [A failed read of the cluster file was never repeated](cluster-file-read-once.md)
- [A client near its memory limit now and then lost a result](compression-did-not-wait-for-memory.md)
- [A final best was confirmed after its client had ended](confirmation-cut-off.md)
- [A circuit whose time ran out as it was opened blamed control](control-blamed-at-once.md)
- [A refused folder that had never voted was given control's log](copy-fetched-a-log.md)
- [A copy that has run apart deletes a job of the original](copy-of-another-history.md)
- [A report took its counts from a replica that was cut off](counts-from-cut-off-replica.md)
- [A map was not applied to gates in fences](coupling-skips-fences.md)
- [After a cut circuit had moved, `fetch` still needed old replicas](cut-circuit-needs-old-replicas.md)
- [A worker that was cut off while it rested idled for 12 s](cut-off-worker-rested.md)
- [Workers that were cut off looked like a lack of time](cut-off-workers-exit-0.md)
- [The CZ stage planned with rules that its library lacked](cz-stage-without-its-rules.md)
- [Other users could read the data folder](data-folder-readable.md)
- [A worker that died with a reported harvest kept its tile for 20 s](dead-holder-keeps-tile.md)
- [Circuits whose first steward died were never searched](dead-steward-never-missed.md)
- [A later fresh result was dearer once it was spelt](dearer-once-spelt.md)
- [A library that defines `h` with T gates raised the T count](defined-gate-hid-rotations.md)
- [A result held a gate that the library only defines](defined-gate-in-result.md)
- [A kept definition lost its annotation](definition-lost-its-annotation.md)
- [A gate under two modifiers got no result](definitions-reordered.md)
- [The client of a deleted job founded groups until its deadline](deleted-job-goes-on.md)
- [A deleted job's claim made an empty cluster refuse a circuit](deleted-job-kept-its-claim.md)
- [A closed group confirmed diffs that could never be chosen](diff-saved-after-closing.md)
- [Directions were taken from the lowered gates](directions-from-lowered-gates.md)
- [Circuits that started cold without a word](displaced-proofs.md)
- [`cluster down` killed an unrelated process](down-kills-a-stranger.md)
- [Any download on its node kept a worker with a stuck steward](download-hid-a-stuck-steward.md)
- [A rerun replaced an earlier release's cheaper result, and its annotated page](earlier-folder-overwritten.md)
- [An earlier job's right result did not read back, even with `--force`](earlier-job-did-not-read-back.md)
- [`fetch` wrote an earlier job's gates, which Braket computes otherwise](earlier-job-in-braket.md)
- [Four intact replicas never saved, and a wiped one counted at its second start](empty-disk-misjudged.md)
- [An empty selection became a cut circuit's best](empty-group-beats-rounds.md)
- [Replacing a moved circuit's old machines made it unfetchable](empty-group-hides-spare.md)
- [A result was final before its extractor's review](end-without-review.md)
- [A job that had ended kept later ones out](ended-job-held-memory.md)
- [`verify` refused right results of `e74ece1` for files with no include](equal-braket-results-refused.md)
- [`store export` failed after a move, though `fetch` worked](export-after-move.md)
- [`store export` left its scratch folder on a signal](export-left-scratch.md)
- [`store export` of a region said "the data ends too soon"](export-of-a-region.md)
- [`store export` refused the circuits of jobs and of earlier releases](export-with-another-library.md)
- [A short job ended stale because its client was far away](far-client-ends-stale.md)
- [Two kept calls of different gates became calls of one](fences-of-one-text.md)
- [Gates in fences gave no direction, and the passes did not hold them to a map](fences-off-the-map.md)
- [`fetch` failed after a move while the old group was away](fetch-after-move.md)
- [Ctrl-C killed `fetch` outright](fetch-killed-by-signal.md)
- [A fifth new job waited for an older one's first pass](fifth-new-job-waited.md)
- [A final best is beaten after two restores beside an absent node](final-best-beaten-by-four.md)
- [`fetch` beat a result that `optimize` had called fresh](final-result-beaten.md)
- [The first `cluster init` after an upgrade undid edits of `cluster.toml`](first-init-undoes-edits.md)
- [The first `cluster init` after an upgrade undid edits of `store`, `search` and `threads`](first-init-undoes-settings.md)
- [Every idle worker did the first pass of one small circuit](first-pass-of-small-circuit-repeated.md)
- [Half of a huge batch was never searched](first-turns-too-long.md)
- [One flipped bit lost a large note](flipped-bit-in-large-note.md)
- [A kept Braket gate passed an integer to a copied one](float-factor-dropped.md)
- [The Qiskit pass raised `OverflowError` on a partly bound circuit](folded-expression.md)
- [The wait for the output folder's lock had no end](folder-lock-hang.md)
- [A node stayed with a catalogue replica that was cut off or stalled](followed-lagging-catalogue.md)
- [A client followed a catalogue that a restored node kept alone](followed-outdated-catalogue.md)
- [Another cluster's catalogue was merged](foreign-catalogue-merged.md)
- [A foreign folder that looked like an original still deleted jobs](foreign-folders-that-look-original.md)
- [A user's own report was replaced](foreign-report-replaced.md)
- [A folder from another history deleted jobs on every node](foreign-tombstones.md)
- [An index with forged checksums passed a start](forged-index-passed-a-start.md)
- [A log with forged checksums passed a start](forged-log-passed-a-start.md)
- [A gain was never chosen once its ancestors were forgotten](forgotten-ancestors.md)
- [A new group that lost two machines was never healed](founders-never-healed.md)
- [A fresh best was lost when four replicas took a closure without the fifth](four-closed-too-early.md)
- [Under a `ulimit`, a second job aborted nodes that were empty](freed-memory-stayed-mapped.md)
- [A read was fresh though saved diffs were still unweighed](fresh-before-extraction.md)
- [A beaten answer was called fresh](fresh-without-evidence.md)
- [A full disk could still end every start, or keep the catalogue stopped](full-disk-ended-every-start.md)
- [No job could be deleted once the disks were full](full-disks-could-not-be-emptied.md)
- [A batch that full disks kept out of the store exited 0](full-disks-no-fault.md)
- [A node with a full disk was given new circuits](full-node-gets-circuits.md)
- [A node whose disk had filled exited at every start](full-node-never-starts.md)
- [The report's gain was lost or counted twice at a takeover](gain-counts-lost.md)
- [A circuit placed on the catalogue's machines could not move](group-on-the-catalogue.md)
- [A group on two machines went on saving](group-on-two-machines-saved.md)
- [A group that answered and could not save was called busy, and is not moved](group-that-answers-and-cannot-save.md)
- [`fetch` took its guess at an earlier job's directions for the map](guess-became-the-map.md)
- [A kill during a group's removal left its folder for ever](half-removed-group.md)
- [A circuit was halted for a round that did not fit](halted-without-room.md)
- [Closing the terminal lost a local run's search](hangup-lost-the-search.md)
- [Harmless names were refused](harmless-names-refused.md)
- [A worker's harvest aborted its node](harvest-aborted-a-node.md)
- [In a batch, a valid file with no header failed with a false syntax error](headerless-line-misread.md)
- [Nodes under `ulimit -v` died with memory to spare](heaps-took-the-address-space.md)
- [The test of a huge batch needs a quick machine](huge-batch-test-needed-a-quick-machine.md)
- [A terminal that had hung up, or a non-blocking pipe, gave exit 2](hung-up-or-non-blocking-output.md)
- [Workers idled from the end of a round that nothing followed](idle-after-round.md)
- [`cluster init` and `cluster up` could replace keys that were in use](init-replaces-keys.md)
- [`cluster init` undid a replacement](init-undoes-a-replacement.md)
- [Arguments lost their types on the way to Braket](integer-arguments.md)
- [An interrupted pass left its job on the cluster](interrupted-pass-left-its-job.md)
- [One replica's invalid record stopped all its peers](invalid-record-stopped-peers.md)
- [The names in a kept definition captured the file's own](invented-names-captured.md)
- [A node whose host name has only an IPv6 address could not be reached](ipv6-name.md)
- [Two jobs could share an ID](job-id-collision.md)
- [Braket divided a kept gate's parameter as an integer](kept-gate-divided-integers.md)
- [A rerun kept an earlier release's result with more T gates than its input](kept-result-had-more-t-gates.md)
- [A kept result had the idle qubits of another input](kept-result-idle-qubits.md)
- [Verifying an earlier result overran `--time`](kept-result-overruns-time.md)
- [Keys never expire](keys-never-expire.md)
- [A batch that did not fit in memory killed the client](large-batch-killed-the-client.md)
- [A file whose text only just fitted ended the search of its batch](large-text-ended-its-batch.md)
- [A whole restore refused the copy that was made last](last-copy-refused.md)
- [A job ended stale after a takeover on a busy machine](last-review-had-no-slack.md)
- [A fault in the last seconds made `optimize` late, and cost it all gain](late-fault-made-optimize-late.md)
- [Gain that was saved after a round's cut had to be found again](late-gain-not-carried.md)
- [A late round took the workers off the current one](late-round-wins.md)
- [A selection was called invalid, and then saved](late-selection-called-invalid.md)
- [A client that had used up its time said that it could not reach the cluster](late-start-blamed-the-cluster.md)
- [A later definition changed an earlier call](later-definition.md)
- [`verify` accepted malformed lemmas, and `explain --lemma` any input](lemmas-unchecked.md)
- [The library of a kept job was removed while its folder was away](library-pruned-on-a-guess.md)
- [A replaced node was sent the rule library for every circuit](library-sent-for-every-group.md)
- [After a deletion, short jobs were never searched](library-taken-for-present.md)
- [A block's alias did not hide a register](local-alias-did-not-hide.md)
- [On NFS a result's lock did not lock](lock-on-nfs.md)
- [A batch kept another run out of its folder](lock-starved-second-run.md)
- [A small bridge held `verify` for minutes](long-bridge.md)
- [Long first turns left half of a batch unsearched](long-first-turns-left-no-time.md)
- [Sums of symbols took memory as the square of the circuit](long-sums.md)
- [What was left after five lost disks passed for all](lost-catalogue-looked-whole.md)
- [A round that had lost every log gave way to a worse one, marked fresh](lost-round-looks-restored.md)
- [Sending all but stopped with thousands of cut circuits](many-cut-circuits.md)
- [A circuit of many regions read as stale with no fault](many-regions-read-stale.md)
- [A node with many threads on a slow link got no first pass](many-threads-on-a-slow-link.md)
- [The map check misjudged some loops](map-check-of-loops.md)
- [A gate on a pair that only the map has went either way](map-without-directions.md)
- [Measurements were reordered, and gates written after them](measurements-reordered.md)
- [The client's memory budget refused what fitted, and still let many threads abort](memory-budget-refused-what-fits.md)
- [A node's memory rose from job to job, though each was deleted](memory-rose-over-deleted-jobs.md)
- [Merging another run's rewrites overran `--time`](merge-not-in-reserve.md)
- [The sizes of mirror batches overflowed](mirror-sizes-overflowed.md)
- [A saved parent was called missing while its holders were down](missing-by-a-minority.md)
- [A missing library was taken for a damaged root](missing-library-taken-for-damage.md)
- [`verify` accepted a changed phase under a control in a copied definition](modifier-in-copied-body.md)
- [`--regions 2` on a circuit of one gate did not end early](more-regions-than-gates.md)
- [A data folder that was moved under its node was made anew](moved-folder-made-anew.md)
- [A diff was saved on two machines after a node moved](moved-node-counted-twice.md)
- [A group that could not save was moved onto the same nodes](moved-onto-the-same-nodes.md)
- [Circuits that had moved and were never searched had no fault](moved-unsearched-exit-0.md)
- [A mover that died left no spare](mover-died-before-its-spare.md)
- [A subroutine was taken for a gate, and a variable for a constant](names-misread.md)
- [Two inputs whose names are not UTF-8 shared one result](names-not-utf8.md)
- [A fresh best was lost when one disk was replaced beside a half-saved closure](new-disk-closed-too-early.md)
- [A new job got no worker during the first passes of an older one](new-job-waits.md)
- [New jobs used up the reserve of a full catalogue, and then none could be deleted](new-jobs-ate-the-reserve.md)
- [The nightly unit never deleted the job of a killed client](nightly-leaks-a-job.md)
- [A cut circuit without its first round had a fresh best](no-first-round-read-fresh.md)
- [No node moved a lost circuit while the catalogue's reads were stale](no-move-with-four.md)
- [No round began after a restart that one catalogue node missed](no-rounds-with-four.md)
- [A library that cannot turn a gate round gave no result](no-rule-to-turn-a-gate.md)
- [A worker got no standby after its job had ended](no-standby-after-a-job.md)
- [A large circuit or batch ended stale with no fault](no-time-for-a-review.md)
- [A new disk held every circuit in memory, and libraries stayed for good](node-growth.md)
- [A batch within the limits aborted every node](node-memory-unbounded.md)
- [A move by a node saved no spare](node-saved-no-spare.md)
- [Nodes did not route with the built-in library](nodes-did-not-route.md)
- [What a user had added inside a report was overwritten](notes-inside-a-report-lost.md)
- [A catalogue with some history made every result stale](old-catalogue-makes-stale.md)
- [An old cluster file with named nodes on two machines forgets `--allow-few-hosts`](old-file-forgets-few-hosts.md)
- [A node restored with the file of a catalogue of one confirmed saves alone](old-file-saved-alone.md)
- [`fetch` of an earlier release's job went against its input's directions](old-job-lost-directions.md)
- [`fetch` returned an earlier release's job that was not equal to its input](old-job-misread.md)
- [`fetch` of an earlier job with swaps went against a one-way map](old-job-with-swaps.md)
- [An old `owner` file was believed too much and too little](old-owner-file-misread.md)
- [Takeovers of long ago delayed the next](old-takeovers-delayed-the-next.md)
- [A circuit with no client was never moved if its three watchers were dead](orphan-never-moved.md)
- [A rerun with an imported library replaced a cheaper result, with no copy](other-numbering-of-gates.md)
- [A local run that ran out of memory left no report](out-of-memory-left-no-report.md)
- [A node that sought a peer at its former address looked ready](outdated-address-looked-ready.md)
- [A node that had missed the new cluster file looked ready](outdated-node-looked-ready.md)
- [A file's own `ccz` or `swap` came back off its device](own-definition-left-its-device.md)
- [A file was refused for a gate called `rz_custom`](own-gate-taken-for-renamed.md)
- [A Braket file with its own `i` or `v` was refused](own-i-refused.md)
- [A file's own `crz` got a float for an integer](own-standard-gate-got-a-float.md)
- [Commands panicked if they could not start a thread](panic-without-a-thread.md)
- [A parameter with a gate's name cost the result](parameter-taken-for-a-gate.md)
- [Qiskit permuted the angles of a kept gate with 11 parameters](parameters-out-of-order.md)
- [A killed client's unfinished files stayed for good](parts-of-killed-clients.md)
- [The Qiskit pass raised KeyError on graph states](pass-braket-names.md)
- [Each call of a pass left a job on the cluster](pass-leaves-jobs.md)
- [The Qiskit pass hung on a few hundred parameters](pass-many-parameters.md)
- [Both passes raised ValueError on pi times a parameter](pass-pi-times-parameter.md)
- [A pause across the deadline threw a whole run away](pause-discarded-batch.md)
- [The test of a paused client failed now and then](paused-client-test-hung-up.md)
- [PennyLane's OpenQASM 3 reader takes an input, and not its result](pennylane-cannot-read-results.md)
- [A proof of periods stopped at a loss](periods-stopped-at-a-loss.md)
- [Fences lost their phase](phase-of-fences.md)
- [The Qiskit pass's result took minutes to bind](phase-slow-to-bind.md)
- [A node's `pid` file stayed empty after a full disk](pid-file-stayed-empty.md)
- [A long file was lowered differently on several threads](pieces-read-otherwise.md)
- [`(-pi)**17` was refused as not real](power-of-a-negative-number.md)
- [A fractional power of zero was refused](power-of-zero.md)
- [The page on proofs did not describe the bytes](proof-format-page.md)
- [The pytket pass did not cancel a rotation against its inverse](pytket-inverse.md)
- [pytket read a Quantinuum result with `cp` as another circuit](pytket-misread-cp.md)
- [The pytket pass broke a circuit that reads the shot number](pytket-shot-number.md)
- [Qiskit results that their target could not run](qiskit-results-off-the-target.md)
- [A race switched the stages' budgets off](race-switched-budgets-off.md)
- [A read error beside two new disks gave an empty circuit as fresh](read-error-beside-new-disks.md)
- [A passing read error erased an intact log](read-error-cut-the-log.md)
- [An unread terminal, or a slow reader of the log, held a run past `--time`](readers-held-the-end.md)
- [A node was `ready` while its listings were stale](ready-with-stale-listings.md)
- [A node was `ready` without its data](ready-without-data.md)
- [A redefined gate under a kept modifier was refused](redefined-gate-under-a-modifier.md)
- [A diff that a cycle kept out was not tried again](refused-diff-not-tried-again.md)
- [A refused folder was changed, now and then](refused-folder-was-tidied.md)
- [A round that did not fit left its first regions behind](refused-round-leaked-groups.md)
- [A refused `cluster up` replaced an earlier release's keys](refused-up-replaced-keys.md)
- [Workers published nothing for 27 s in `regions-flood`](regions-flood-stall.md)
- [Regions that were lost together moved one by one](regions-moved-one-by-one.md)
- [An earlier release's right result was refused, and a rerun replaced it](released-lowering-refused.md)
- [Many new jobs at once aborted a searching node](reliefs-aborted-a-node.md)
- [A replica whose log was gone stayed ready](removed-log-still-ready.md)
- [A file with two kinds of renamed gate gets no result (open)](renamed-fences-sort-otherwise.md)
- [A file with two kinds of renamed gate got no result](renamed-gates-sort-otherwise.md)
- [A repair could double a log](repair-doubled-the-log.md)
- [Copies and a repair waited for each other](repairs-waited-for-each-other.md)
- [A proof of 510 bytes took gigabytes](replay-memory.md)
- [A report had the counts from the time of a move](report-counts-stopped-at-a-move.md)
- [The report forgot a move if the old group ended best](report-forgot-a-move.md)
- [A job was ended for address space that was only reserved](reserved-heaps-ended-a-job.md)
- [A restart right after a deletion kept the job's library for good](restart-kept-a-deleted-library.md)
- [Every start stayed in each acknowledgement](restarts-grew-acknowledgements.md)
- [After a restore of the whole cluster, nodes were `recovering` for ever](restore-leaves-unlisted-groups.md)
- [A job that outlived a restore gained nothing more](restored-job-searches-lost-round.md)
- [After a restore, the best was a round that had no proof](restored-round-without-proof.md)
- [After a restore across a move, `fetch` failed for good](restored-spare-is-empty.md)
- [An input in the library's own gates came back at a higher cost](result-dearer-than-input.md)
- [The writer made results that the reader took otherwise](result-does-not-read-back.md)
- [A result did not load in its input's tool](result-names-clash.md)
- [A result that did not verify was reported as checked](result-not-read-back.md)
- [`status` called a cluster ready whose results had gone back](results-gone-back.md)
- [Retiring nodes destroyed a job that had been cut](retiring-loses-rounds.md)
- [A library that defines `cx` in reverse gave results against the map](reversed-definition-off-map.md)
- [A review aborted a node that was short of memory](review-aborted-a-node.md)
- [A better rival of an old diff was not chosen, even by a review](review-freezes-too.md)
- [A review lost the sequels of what it evicted](review-lost-sequels.md)
- [After an upgrade, a better rival was never chosen if the best had more T gates than the input](review-lost-to-a-best-over-the-bound.md)
- [A review missed gain that takes a diff and its child](review-misses-families.md)
- [A review counted as done when nothing showed that it was owed](review-taken-as-done.md)
- [A file of rewrites was replaced without a copy](rewrites-file-replaced.md)
- [A full file of rewrites overran `--time`](rewrites-overrun-time.md)
- [A run gave up on a shared `--rewrites` file while others were taking their turns](rewrites-queue-given-up.md)
- [A damaged proof could be kept as checked](rotten-proof-kept.md)
- [A round whose parent a restore had undone was the best, and could not be fetched](round-without-a-parent.md)
- [Large routed circuits ended stale with no replica lost](routed-circuits-ended-stale.md)
- [A routed circuit came back off its device](routed-off-device.md)
- [Rule files at the documented limits were refused](rule-limits.md)
- [Many cancellations on one wire took quadratic time](runs-of-placeholders.md)
- [Salvage dropped a diff whose parent only another replica had](salvage-dropped-a-child.md)
- [A replica that lacks the memory to salvage stops](salvage-stops-without-memory.md)
- [`store save` gave its lines no outcome if it could not look its group up](save-gave-no-outcomes.md)
- [An earlier job's best was fetched as the bare input, marked fresh](saved-best-fetched-as-input.md)
- [Setting up a search aborted a client that was short of memory](search-setup-aborted.md)
- [A job was searched again after its deadline](searched-after-deadline.md)
- [After a second move, `fetch` needed the first spare](second-move-strands-spare.md)
- [A saved selection raised the T count of the best](selection-raised-t-count.md)
- [Of two runs with one `--rewrites` file, the last erased what the other learned](shared-rewrites-lost.md)
- [With `--tries`, short files of many gates were all read before their turns](short-files-read-before-their-turns.md)
- [A moment's lack of memory took a group's majority](short-wait-stopped-a-group.md)
- [`store best` could beat a final result, or call an old best fresh](shown-best-beat-the-final-result.md)
- [`store best` went back at a new round, and could beat the final result](shown-best-went-back.md)
- [A shuffle gave two entanglers one time](shuffle-gave-two-gates-one-time.md)
- [A cut circuit moved with no spare of its own group](silent-group-gets-no-spare.md)
- [A slow reader got half of the report](slow-reader-cut-off.md)
- [A slow disk overran `--time`](slow-sync.md)
- [Under a crowd, a new best came over 5 s after the extractor was lost](slow-takeover.md)
- [A very slow worker kept a large first pass, and so cost more than a dead one](slow-worker-kept-a-first-pass.md)
- [A cancelled Slurm job lost all its gain](slurm-cancel-lost-the-gain.md)
- [The Slurm example gave no result if a machine never started](slurm-first-start.md)
- [The Slurm example searched nothing if only its first machine started](slurm-nobody-searched.md)
- [A node that lacked the memory for its replicas died, and again at each start](small-node-outgrown.md)
- [A slow reader on a socket got half of the report](socket-reader-cut-off.md)
- [A client could not follow a spare from a selection that the spare lacks](spare-lacks-the-clients-branch.md)
- [A batch of thousands was not read in time under a hardware library](speller-for-each-input.md)
- [Spelling many parameters took quadratic time](spelling-overruns-time.md)
- [A later fresh result is dearer once it is spelt](spelt-best-is-dearer.md)
- [The report and `verify` counted a spelt input differently](spelt-input-counted-twice.md)
- [Plans of `stacks` that went unproved](stacks-unproved.md)
- [A disk that stalled outside a sync was not noticed](stall-outside-a-sync.md)
- [A circuit stayed on three stalled disks](stalled-disks-looked-ready.md)
- [Stalled inputs kept later ones unread](stalled-inputs-held-others.md)
- [With `--tries`, stalled inputs kept later ones unread](stalled-inputs-with-tries.md)
- [Clients and nodes kept to a replica that answered but had no news](stalled-replica-followed.md)
- [A voter whose disk had stalled was never replaced](stalled-voter-stayed.md)
- [A client that was behind wrote bare inputs](stand-in-had-no-chance.md)
- [The wait for the catalogue ignored Ctrl-C and `--time`](start-ignores-ctrl-c.md)
- [A circuit went unsearched while others got second turns](starved-holder-kept-a-circuit.md)
- [A first pass that was starved in a job's last second passed for lack of time](starved-in-the-last-second.md)
- [On a busy machine a short run gave up before it began](starved-start-gave-up.md)
- [`status` left spares out of a circuit's `groups`](status-omits-spares.md)
- [A job ends stale after a partition in its first pass](steward-stalls-before-the-end.md)
- [A failed sync did not always stop the node, and a failed read did](stop-judged-by-error-kind.md)
- [A replica that had been stopped could depose a steward that was well](stopped-replica-deposed-a-steward.md)
- [After a whole restore, a replica that was stopped at the start was never listed again](stopped-replica-never-relisted.md)
- [A steward that had been stopped handed a first pass out again](stopped-steward-blamed-workers.md)
- [The log of an abandoned group kept its node from being ready](stray-log-kept-node-unready.md)
- [A steward that answered no request held a worker for 20 s](stuck-steward-held-workers.md)
- [A job ended as much later as `submit` had waited for control](submit-wait-not-counted.md)
- [A successor forgot that its layout was carried](successor-forgot-a-carried-layout.md)
- [A first `init` that swapped the storing nodes advised `--allow-few-hosts`](swap-advised-few-hosts.md)
- [One `swap` voided all directions of a one-way map](swap-voided-a-map.md)
- [Symmetric gates came back against the input's direction](symmetric-gates-turned.md)
- [The report's `t` rose with a library that defines `cx` by `ch`](t-count-of-definitions.md)
- [A test's node could not listen on its port](test-lost-its-port.md)
- [Some tests of nodes showed less than they seemed to](tests-that-showed-nothing.md)
- [Some tests were weaker than they looked](tests-weaker-than-they-looked.md)
- [Large inputs that were read side by side ended their job](texts-read-side-by-side.md)
- [A trickle of work kept all of a node's threads](threads-kept-by-a-trickle.md)
- [A client that ended for lack of memory filled the rest with threads](threads-took-the-last-memory.md)
- [On five to seven machines, losing three can stop a group and the catalogue together](three-of-seven-machines.md)
- [A library that could not be written whole stayed in place](truncated-library-stayed.md)
- [`fetch` of a routed `b029919` job wrote a proof that `verify` called damaged](turned-gate-in-a-version-2-proof.md)
- [With costs on one-qubit gates, a better best was dearer once written](turning-had-a-cost.md)
- [Turns for reading failed three kinds of batch that had fitted](turns-for-reading-refused-what-fitted.md)
- [Two empty disks waited for each other, circuit by circuit](two-empty-disks-waited.md)
- [A node that started without control waited for it twice](two-waits-for-control.md)
- [The passes refused operations that span qubits without coupling them](uncoupled-operations-refused.md)
- [A cheaper result that could not be judged was replaced](unjudged-result-replaced.md)
- [`verify` refused equal results of files with both `x` and `x_custom`](unkept-gate-took-a-name.md)
- [A circuit that was out of reach held up workers](unreachable-circuit-holds-workers.md)
- [A reader that never read blocked the program](unread-log-blocked.md)
- [A circuit with an unreadable frame had a fresh best](unreadable-frame-read-fresh.md)
- [An input that was too large to be read aborted its batch](unreadable-input-lost-its-batch.md)
- [Added nodes that had not started blocked new circuits](unstarted-nodes-block-placement.md)
- [`status` called a group lost that had never held anything](unused-group-called-lost.md)
- [A log line that could not be written was a panic](unwritable-log.md)
- [`cluster up` on a copy used the original's nodes](up-on-a-copy.md)
- [`cluster up` could not start the nodes of a full disk](up-on-a-full-disk.md)
- [A copy of an earlier release's folder kept the original's keys](up-on-an-earlier-copy.md)
- [`cluster up` rewrote the file of an earlier release whose nodes were paused](up-over-a-paused-release.md)
- [`cluster up` hung over nodes of an earlier release](up-over-another-release.md)
- [`cluster up` could not add a node after one was retired](up-reuses-a-name.md)
- [An upgrade took a small catalogue for leave to save on few hosts](upgrade-guessed-few-hosts.md)
- [Nodes whose files had all gone founded their groups anew](vanished-files-founded-anew.md)
- [Braket's noise simulator skipped the gates of a verbatim box](verbatim-box-folded.md)
- [`verify` and the report gave different costs for an input on a one-way map](verify-counted-swaps-unturned.md)
- [`verify` panicked on a valid proof](verify-without-definition-lemma.md)
- [`status --wait` called the peers of a silent node down](wait-blamed-healthy-nodes.md)
- [Circuits that waited for the nodes' memory held up the rest, and had no fault](waited-for-memory-in-silence.md)
- [Circuits that waited for the nodes' memory crowded each other out](waiting-circuits-crowded-each-other.md)
- [A steward whose review had no memory kept its office](waiting-review-kept-its-office.md)
- [A circuit that waited to be placed missed its deadline, or got no result](waiting-to-be-placed.md)
- [Later diffs stood in for one that was unweighed](weighed-by-count.md)
- [Ten gates on a wide register ran nodes out of memory](wide-registers.md)
- [The pytket pass turned `YYPhase` round in a wide circuit](wide-yy-turned.md)
- [Workers stayed with a steward that was cut off from its group](workers-stay-with-deposed-steward.md)
