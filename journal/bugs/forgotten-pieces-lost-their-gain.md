# A circuit in pieces lost its gain with control's record

**Found by** a tester, which is a model, in the [second trial](../union/second-trial.md).

**How it showed.** Only control's folders went back while a circuit was searched in pieces. The job was [adopted](../adoption.md), and `fetch` wrote that circuit as it came.

**Cause.** Every piece's groups were there, but only control knew which pieces the circuit had, and which groups each began in.

**Fix.** Before the circuit's owner reports a gain, it saves what is new of that beside the input (`splitting/trail.rs`): the split, and each piece's input, rounds and ending. `fetch` joins the pieces from those notes as it does from control's word.

| Option | Why not |
|---|---|
| Each piece's owner notes its own rounds, as a cut circuit's does | It does so off the round's path, so a reported gain could be without its notes. And it does not know its number. |
| A note for each reported best of a piece | Twenty notes a second on a large circuit. The replicas have the best, and a majority is asked for it. |
| Adopt the pieces as circuits of control | `fetch` is the only reader, and control would need a second kind of adopted circuit. |

**Cost.** One small save before a report, if a piece has a new round or has ended. If that fails the gain is reported all the same, and the next report tries again.

**Left.** The pieces' groups are found through control, so the gain is there only once control has adopted the job.

**Test.** `a_circuit_in_pieces_that_control_has_lost_while_it_ran_keeps_its_gain`, which was expected to fail and is otherwise unchanged.
