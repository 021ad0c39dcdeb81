# Replacing a circuit and its proof together

## The problem

A result is two files. The [promise check](promise-check.md) killed a client as it wrote over an earlier result, and the kill fell between the two
renames. The new proof stood beside the old circuit, `verify` refused them, and the earlier proof was gone.

## Options

| Option | Against |
|---|---|
| Two links into a folder, switched in one step | Results would no longer be plain files |
| `verify` looks for the other half | It must need only the files that it is given |
| Remove the old circuit first | A kill then leaves no result at all |
| A child process that does both renames | A kill of the whole group has the same window |
| **Exchange each file with the earlier one, and remove those afterwards** | The window is narrower, but not closed |

I built only the last. Under `strace`, five runs each, the two calls start 184 to 270 µs apart, where they were 503 to 612. A kill that was injected
between them left all four files, and both pairs verified once they were put together.

## What is left

After such a kill `verify` still refuses the mixed pair, so the scenario can fail again by chance; it also held once without the change. The earlier
proof is still lost where the file system cannot exchange, or if naming the circuit fails after the proof has been exchanged.
