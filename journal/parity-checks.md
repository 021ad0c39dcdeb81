# Chains and lattices that stay on their pairs

## The problem

[By default](routed-by-default.md) an unrouted chain or lattice keeps to its own pairs. `surface_d11` and `dtc_n100` then lost nothing, where free
they end at 3,136 of 9,680 and 15,260 of 19,800.

## Parity checks

The free search gets the surface code's gain by walks, through gates between data qubits. No one such move gains on the device: it saves two cx
a round and adds two that have no pair.

| Option | |
|---|---|
| Search freely, then bridge what has no pair | Walks leave such gates in every round, at four cx or more each. Not built. |
| Laps | Regions end at the measurements, and the gain lies across them. |
| **Let one member hold a check's whole sum** | Chosen. If no other check reads that member, every gate that is left is one that the input had. The sum is made and unmade across the ancilla, at two cx for each member. |

At first only checks on the border have such a member. Each frees its other members for the next, so all 60 Z checks are taken in one pass.
That leaves 4,774 cx. The same move with controls and targets exchanged then takes the X checks, to 4,073, and the scout ends at 3,752, at 2M tries. The shared prover for linear circuits proves it.

- The first version stopped at 7,050, because the gates that it had made anew were not taken again.
- A sum is made as early and unmade as late as the order of the gates allows, so that later checks lose no round.

Like any exact optimisation of such a circuit, this keeps what it computes and not its tolerance of faults. So it now
[serves only `--syndromes free`](syndrome-extraction.md).

## Ising chains

A [braid](layers.md) saves its cx by leaving two qubits swapped, and on a line their next bonds then have no pair. I asked the whole search
whether another way exists: 20 steps on a line, 12M tries.

| Qubits | cx in | With mixers alone | With fields too, as `dtc_n100` has |
|---:|---:|---:|---:|
| 4 | 120 | 90 | |
| 6 | 200 | 182 | 200 |
| 10 | 360 | 358 | 360 |

The gain belongs to the ends of a very short chain. I found no construction for a long one, and no proof that there is none. `dtc_n100` still loses nothing on
its pairs, and needs `--coupling all`.

## Other stages

Linear regions, parity networks, fan-outs and syndrome decoding reach a coupled circuit through [laps](routing.md): they run on the unrouted gates, and
are kept if the result routes better. A circuit with no swap, merged or not, gets no lap. [Device networks](device-networks.md) still stop at 32 qubits.
