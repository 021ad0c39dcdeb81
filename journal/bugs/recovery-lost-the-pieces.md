# A recovery lost a circuit's pieces, and its result was final all the same

**Found by** a model tester of [reinstated rounds](../reinstated-rounds.md). The recovered log had a huge circuit's upload, and not its pieces. It ended final and unmarked at the input's count, after `jobs` had shown a quarter less.

**Cause.** A piece's drafts are in its own group of files, which control has lost with it. The next owner cuts the pieces anew, into new groups, and nothing told it what had been shown.

**A first step.** Each count of a circuit in pieces is noted beside its input before it is reported. After a recovery its owner reports the least again. A result that is worse is then stale, and says why.

**Fix.** Each piece is drafted beside the circuit's input before it is added, as a round is. After a recovery the owner proposes `ReinstatePiece` for each that control lacks, which takes up its group of files. The piece's own owner then reinstates its rounds. A piece around a seam is cut from two results, so its draft has their endings, and the same command ends those two so again.

**Not chosen.** The notes that `fetch` reads come only with the first reported gain, and name no nodes. Comparing a new piece's text with the old one needs no endings, but a first piece that is searched on gives another text, and the later piece's diffs would be lost.

**Left.** As with a round, a piece is searched anew if the files took no save between its adding and its owner's death, or if 0.4.0 added it. So is one around a seam, if a first piece that control still had has ended otherwise before the owner is back. A worse result is then stale.

**Cost.** One small save for each report, and one round trip for up to 16 pieces.

**Tests.** `the_diffs_of_pieces_count_though_a_recovery_has_lost_them`, `so_do_those_of_pieces_that_were_cut_from_their_results` and `so_they_do_if_it_has_lost_only_the_endings_of_the_first_ones` (scripted).
