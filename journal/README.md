# Journal

One entry for each design decision: the problem, the options with their measurements, and what went
wrong. Figures are those of the day; the current ones are in [performance](../docs/performance.md).
*The prototype* is a throwaway one-core annealer that came before this repository and is not in it.

## The whole

- [The job, and the number that we chase](job-and-target.md)
- [What we took from port diffs and from equality saturation](source-and-equality-saturation.md)
- [One circuit on a thousand machines](thousand-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Public circuits against the release](public-circuits.md)
- [What each release up to 0.3.0 changed](earlier-releases.md)
- [Past runs, up to `b029919`](past-runs.md)
- [The runs of `e74ece1`](runs-of-e74ece1.md)
- [The whole program against 0.2.0](against-0.2.0.md)
- [The whole program against 0.3.0](against-0.3.0.md)
- [The work towards 0.3.0, and why it is not in the tree](work-towards-0.3.0.md)
- [How `bfebd4b7` and `296f3b10` became 0.4.0](union/README.md)
- [A manual for users, and notes beside the code](manual.md)
- [Where the documents contradicted each other, or promised less](document-verdicts.md)

## Circuits

- [Exact angles](exact-angles.md)
- [Reading OpenQASM](reading-openqasm.md)
- [Files that users' tools write](dialects.md)
- [Compressed inputs](compressed-inputs.md)
- [When a file's own gate is the standard one](standard-gates.md)
- [Generated circuits](generated-circuits.md)
- [The Python passes](python-passes.md)
- [Cirq and Qualtran](cirq.md)
- [No result is worse than its input](never-worse-than-the-input.md)
- [One reading of a file, and old jobs checked against their files](one-reading.md)
- [Whatever read the input reads the result](results-for-every-reader.md)
- [Keeping syndrome extraction](syndrome-extraction.md)
- [Qubits that are known to be 0](zeros.md)
- [The bodies of loops, conditions and subroutines](bodies.md)
- [Keeping Toffoli gates whole](kept-gates.md)
- [Listing a wide pytket circuit](pytket-listing.md)
- [OpenQASM in its own crate](qasm-crate.md)
- [A pass checks what it returns](passes-check-their-results.md)
- [Telling a routed code from a circuit that measures early](routed-codes.md)

## Rules

- [Proving rules at load](rule-soundness.md)
- [Which circuits the generator pairs up](rule-enumeration.md)
- [Choosing the 8,000 rules](rule-selection.md)
- [Lemmas: the whole search for any library](lemmas.md)
- [Native gates: an rzz costs one](native-gates.md)

## Annealing

- [Matching modulo commutation](matching-modulo-commutation.md)
- [Temperature, energies and the shape of a walk](temperature.md)
- [Short proofs from long walks](short-proofs.md)
- [Pruned proofs, and a cap on a walk's moves](pruned-proofs.md)
- [Matching a batch of tries without branches](batched-matching.md)
- [A scout that is ten to thirty times faster, and that no proof can follow](scout.md)
- [The scout again, with a prover](scout-with-proof.md)
- [A faster scout, and longer treks](scout-speed.md)
- [A kernel for QAOA: an in-place XOR program](xor-kernel.md)
- [Shorter paths between two wires](two-wires.md)

## Searching a tile

- [The first pass: far rotations, and as few diffs as possible](first-pass.md)
- [Planners propose, provers prove](shared-provers.md)
- [Cutting `search` into crates](cutting-search.md)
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
- [Sprints: when not even the quick stages can finish](sprints.md)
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
- [Where the scout's time should go: clusters, grades, heat and shorter blocks](scout-clusters.md)
- [One ring for a long circuit, and the planners that lost](one-ring.md)
- [A grid for dense Clifford circuits](grid.md)
- [Sweeps between the rounds of a trek](interludes.md)
- [Why more time gave wide circuits a worse count](wide-circuits.md)
- [Why a crowd's scouts hardly gained: their turns, and not their tiles](scouts-in-a-crowd.md)

## Routed circuits

- [Which circuits stay on their own qubit pairs](routed-by-default.md)
- [Routing anew](routing.md)
- [Pauli networks on the device](device-networks.md)
- [Refining routes](refining-routes.md)
- [Swaps that a compiler has merged or respelt](merged-swaps.md)
- [Chains and lattices that stay on their pairs](parity-checks.md)
- [A free layout](free-layout.md)
- [Routing by error rates](error-rates.md)
- [Annealing routes](annealing-routes.md)
- [Composing with pytket's maps](pytket-maps.md)
- [Depth: a bound that chooses among gains](depth.md)
- [Ladders of parities](ladders.md)
- [Sweeps: annealing a routed circuit by moves of any reach](sweeps.md)
- [The lean lap](lean-laps.md)
- [Laps of routing that were lost](laps-that-were-lost.md)
- [The laps of a crowd](crowds-laps.md)
- [Saving a lap's gain early](saving-early.md)
- [A routed circuit's first lap is whole](whole-first-laps.md)
- [More time for routed circuits: not kept](time-for-routed-circuits.md)

## Extraction

- [Choosing diffs: at once if possible, by component if not](extraction.md)
- [Refusing cycles in a graph that is edited in place](cycle-refusal.md)
- [Tiles: a sweeping front, and the far side of long edges](tiles.md)
- [One extractor for a crowd: replaying real runs](extractor-speed.md)
- [Why small tiles were inefficient: not the seams](crowds.md)
- [The best as a function of the diffs](exact-tangles.md)

## Checking

- [The ledger and the check of selections](ledger.md)
- [The proof file](proof-format.md)
- [Which proofs are of version 6](proof-version-6.md)
- [The serial path of a diff](diff-pipeline.md)
- [Cheaper checks, and why not several times cheaper](cost-of-checking.md)
- [A client that does not hold its proofs](client-memory.md)
- [A circuit and its proof in slices](slices.md)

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
- [Seats with generations](seats-with-generations.md)
- [Whose deletion is it?](whose-tombstone.md)
- [Deleted groups are set aside](setting-aside.md)
- [Spares for groups that are dying](spares.md)
- [Closing the replicas of finished groups](closing-finished-replicas.md)
- [Getting a group out of the dead end of new disks](volunteers.md)

## Control

- [Cluster epochs: every election begins one](cluster-epochs.md)
- [Control's state machine and planner](control.md)
- [Where a group's five replicas go](placement.md)
- [The replicated log: openraft, behind our own types](raft-library.md)
- [The start-up gate: Raft on disks that forget](start-up-gate.md)
- [Intact disks: a majority goes on through restarts](intact-disks.md)
- [Control on slow links and disks, and with its leader gone](control-by-progress.md)
- [Control and owners on real machines](control-on-machines.md)
- [Finding nodes without a list](finding-nodes.md)
- [Founding a cluster once](founding.md)
- [A token for the first start](founding-token.md)
- [Healing](healing.md)
- [Workers that come and go](workers-that-go.md)
- [Importing the clusters of earlier releases](import.md)
- [Folders that come after the import](late-folders.md)
- [What a node hears of the open regions](postings.md)
- [Recovery, and which folders are foreign](recovery.md)
- [Control adopts a job from its holders](adoption.md)
- [The cluster's time through a blackout](blackout-time.md)
- [Control with a thousand nodes](control-at-scale.md)
- [A folder that ran apart while its cluster stood still](running-apart.md)
- [Ten nights on a thousand machines](tenfold-on-machines.md)
- [The night on 400 machines, under every kind of fault](night-under-faults.md)
- [Deletions that may be another history's](setting-folders-aside.md)
- [A deleted job is hidden in control](hidden-jobs.md)
- [The cluster's time is the middle one of the voters' clocks](agreed-time.md)
- [Only a user's request destroys data](only-a-request-destroys.md)
- [Changing a rule of control](versions-of-controls-rules.md)
- [A round that a recovery has lost is committed again](reinstated-rounds.md)
- [A circuit gets an owner only if all of it fits](admission.md)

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
- [Ending a search that no longer pays](min-gain.md)
- [A deadline that compares no two clocks](job-time.md)
- [Replacing a circuit and its proof together](replacing-results.md)
- [Short runs](short-runs.md)
- [Carrying last night's diffs to tonight's inputs](carrying.md)
- [Final means recorded](final-means-recorded.md)
- [The last diffs of a final result](last-diffs.md)
- [Search keeps to the memory that is spare](memory-of-proofs.md)
- [Waits that remain](waits-that-remain.md)
- [Three known issues of the client that no small change fixes](limits-of-the-client.md)
- [A local batch that is larger than memory takes turns](local-turns.md)
- [One owner for each circuit](owners.md)
- [Owners are judged by their progress, and every job ends](progress.md)
- [A result that stands alone](results-stand-alone.md)
- [A client that holds no batch](thin-client.md)
- [Carrying past an edit inside a large rewrite](carrying-edits.md)
- [Carrying a night from before the libraries with `rzz`](carrying-across-libraries.md)
- [Carrying effort](carrying-effort.md)
- [Carrying a free layout](carrying-layouts.md)
- [The size of a proof after 30 nights](chained-proofs.md)
- [Manifests and subfolders](manifests.md)
- [A huge circuit in pieces](pieces.md)
- [The service against its aims](service-aims.md)
- [Absent is not lost](absent-is-not-lost.md)
- [What is shown is recorded first](shown-results-are-recorded.md)
- [When `fetch` knows all that was shown](all-that-is-on-record.md)
- [Final means complete, and the deadline does not need it](final-means-complete.md)
- [Overload slows a cluster, and never collapses it](overload.md)
- [A finished circuit keeps about 4 kB](finished-circuits.md)
- [The fixed cost of a circuit, and ending hundreds on time](fixed-cost-of-a-circuit.md)
- [The fixes on many machines](many-machines.md)

## Testing

- [Testing the promises: a simulation and a model check, and why both](simulation-and-model.md)
- [Checking the promises from outside](promise-check.md)
- [The checks of 0.4.0](release-checks.md)
- [A trial of spot machines and programs, where they meet](trial-of-spot-and-programs.md)
- [Fuzzing the log, the framing and a job's records](fuzzing-jobs.md)
- [The Slurm and systemd examples, tried](slurm-and-systemd.md)
- [Merge blow-up, causal gaps and hot regions, measured](failures-of-scale.md)
- [Replaying a whole cluster from a seed](cluster-simulation.md)
- [One verdict from CI](arranging-ci.md)
- [Each test has its own share of the processor](tests-own-share.md)
- [Set-ups without clocks](set-ups-without-clocks.md)
- [Tests that failed now and then, or were changed](test-verdicts.md)
- [Are the replaced fault tests as strict?](replaced-fault-tests.md)
- [Every feature, timed through every interface](interfaces-timed.md)
- [Making the promise check strict again](stricter-promise-check.md)

## Bugs

Each has [an entry of its own](bugs/README.md). Their [cost together](cost-of-fixes.md) was measured. [The checks of 0.3.0](checks-of-0.3.0.md) say what held then, and [some finds](open-finds.md) were left open. The README has [those that are open today](../README.md#known-issues).
