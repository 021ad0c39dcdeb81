# A fault in the last seconds made `optimize` late, and cost it all gain

**Found by** the promise check. With the owner or most voters frozen 1.8 s before the deadline, `optimize --time 10s` took 11.1 and 11.6 s, wrote the bare input and exited with 1.

**Cause.** The client tried to recognise faults, and each way of doing so had a timeout of its own.

- It probed the owner and the files once, 6 s ahead, and so missed any later fault.
- At the deadline it asked the notes, then the owner, and only then stood in. Each had 2 s.
- Control counted as silent after 3 s, and until then was asked where the regions are.
- A stand-in was written at once. If the final result came after all and was dearer, the folder kept the stand-in, and the report called it final.

**Fix.** The probe is gone. Three sources race for each circuit: control's ending, what the owner has saved, and the stand-in. The plan that sets deadlines also says when the
last two begin and when waiting ends. Only the winner is written. The client learns where regions are while control still answers, follows the first replica that does, and checks
against its own copy of the input if that is unchanged.

| Other options | |
|---|---|
| Shorter timeouts | They add up, and a busy cluster then loses results that it had time for. |
| No stand-in: owners save copies | Nothing can be saved while the files lack a majority, though two replicas still have the gain. |
| Always follow the groups | That is the client which needed 6 GiB. |

**A wrong guess** was that 200 ms for a majority, and 200 more for the rest, would fit. A late result is noticed only about 0.5 s before the end, and with three replicas silent the input was written.

**A deadline with no exception failed** on 700 circuits and an overloaded cluster: dozens were written bare, for results that were moments away. So the client
goes on waiting while circuits still finish. And an early gain, now written, made nodes that could not reach each other for most of a job exit with 0. That is a fault again.

**Cost.** An owner that is merely late, as on an overloaded cluster, now gives a stale result on time where it gave a final one late. A large circuit's stand-in may get only a part of the gain checked.
With a free layout it has none.

**Tests.** `scripted/deadlines.rs` in `cluster-sim`. The simulation again allows `optimize` only 0.5 s, and holds a `kept` result to the bytes of the final one.
