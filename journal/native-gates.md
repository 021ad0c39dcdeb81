# Native gates: an rzz costs one

**Problem.** A circuit in `rzz` or `rxx` was lowered to two `cx` for each. Unless the search then halved it, it came back unchanged, and otherwise
in a gate that its device lacks. A library that declared `rzz` kept the search in the declared gates, with walks and little else.

## Where the cost lives

| Option | |
|---|---|
| Search in `cx`, and contract gadgets when the result is spelt | Braids, fan-outs and parity networks trade a gadget for 1 to 1.5 `cx`. A phase estimation with 1,507 `rzz` ends at 1,675. |
| Keep `cx` in the graph, and count a gadget as one | A diff's gain would depend on gates that it does not consume, so gains would not add up. Not built. |
| Teach every stage and prover `rzz` | Some thirty recognisers. Not built. |
| **`rzz` as a fifth gate of the graph, and the other stages on an expanded copy** | The store, extraction and the checker do not change. |

A library in `rxx` defines `rzz`, so the search has one such gate. A Clifford `rzz` becomes a `cx` at once, which costs the same.
The router needed one number: a gadget costs one, and a swap that merges with it adds two.

Eight circuits that I tuned on, as Qiskit had compiled them at the level shown, at 8 million tries and one seed. Two-qubit gates left:

| Circuit | Gates, level | In | Search in `cx` | Native | With the final shares of time |
|---|---|--:|--:|--:|--:|
| adder_8 | `rzz`, 1 | 352 | 161 | 155 | 157 |
| barenco_tof_10 | `rzz`, 3 | 160 | 70 | 70 | 70 |
| gf2^8_mult | `rxx`, 1 | 341 | 237 | 232 | 229 |
| ham15_high | IBM, 1 | 2,149 | 1,004 | 985 | 984 |
| uccsd_n8 | `rzz`, 1 | 4,872 | 350 | 330 | 338 |
| qpe_n80 | `rzz`, 3 | 1,507 | 1,675 | 1,507 | 1,507 |
| mod_red_21, routed | IBM, 3 | 169 | 106 | 107 | 105 |
| qaoa_reg6_n24_p12, routed | IBM, 1 | 7,371 | 3,458 | 3,263 | 3,305 |

I did not measure the router's number or the walks' moves by themselves.

## What went wrong

- **Expanding is not enough.** The words around each gate must be shortened too, or no stage knows a Toffoli: barenco_tof_10 ended at 84.
- I split a copy's wins into independent parts by the gates that they consume, and none of the large parts could then be placed: adder_8 ended at 172, and gf2^8_mult at 299.
  I take the cause to be wins across a wire that another had emptied. `fold` already splits rightly, and took that code's place.
- **One copy of a whole tile.** A result too large for one rewrite was placed win by win, each `rzz` as a loss of one. On hwb10 in `rxx` the worker
  gained 9,554 in 10 s, and the result had none of it. With slices that fit in a rewrite it goes from 30,893 to 24,151.
- Phase folding passed a diagonal gate with both its wires in the sum, which its prover cannot do. No library had had such a gate.
- A first layout took each `rzz` as a gate that commutes with nothing. QAOA was placed at 6,603 gates, and is now at 4,808. Laps hid most of that: 3,197 against 3,140.
  For a Fourier transform on 48 qubits the seed matters more than the library: 3,507, 3,257 and 2,493 with `rzz`, and 2,717, 2,709 and 3,184 in `cz` alone.

## A scout that counts gadgets

`e90f0740` holds a move back for each gadget that it breaks. Six of the circuits above ended at a geometric mean of 399.8 without it, 400.6 with a strain of 1, and 398.8 with 3.
At 30 million tries routed QAOA went from 3,028 to 2,986, and ham15_high from 973 to 981. That is too little for more code in its hot loop, so it was removed.

## Ranges

IBM's guide to fractional gates gives `rzz` from above 0 to π/2 and any `rx`, and AQT's provider for Qiskit wraps `rxx` into the same range. I did not confirm those of
IonQ and Quantinuum. Folding costs no two-qubit gate, so all four libraries do it, by two rules in the spelling. A range in the graph would have made every merge conditional.
Angles count modulo 2π, so the writer must also take whole turns off: `7.0` is written `7.0-2*pi`.

## Against other tools

Sixteen files of public circuits that I had not tuned on, each with its `cx; rz; cx` written as `rzz` and then compiled by Qiskit. A name ends in the gates (`ibm` is `cz` with `rzz`), the level
and any heavy-hex map. Qiskit is the best of level 3 from the file and from its source, with five seeds and a free layout on a map. pytket is the best of its peephole passes from both and of
`GreedyPauliSimp`, each decomposed into `ZZPhase`, as far as they got in 100 s. regraft had 10 s on one core of a loaded machine, in the test profile, and kept the layout.

| File | In | Qiskit | pytket | First run | Second run |
|---|--:|--:|--:|--:|--:|
| qcla_mod_7_xx3 | 315 | 315 | 313 | 216 | 216 |
| csum_mux_9_zz1 | 140 | 140 | 116 | 112 | 112 |
| h2o_bk_n14_zz1 | 10,141 | 9,011 | none in time | 4,942 | 3,899 |
| qftmult_n32_xx1 | 3,120 | 3,114 | 3,120 | 1,272 | 1,212 |
| zzmap_n50_zz3 | 2,450 | 2,450 | 2,450 | 2,450 | 2,450 |
| tfim_long_n12_ibm3 | 550 | 550 | 550 | 550 | 550 |
| heisenberg_o2_n14_xx3 | 435 | 435 | 435 | 435 | 435 |
| givens_n12_zz1 | 396 | 396 | 396 | 396 | 396 |
| hhl_n7_xx3 | 62 | 62 | 62 | 62 | 62 |
| stateprep_gauss_n8_zz1 | 247 | 247 | 247 | 210 | 210 |
| qvolume_n12_zz3 | 396 | 396 | 396 | 396 | 396 |
| mqt_qftentangled_n48_ibm3_hex5 | 3,386 | 3,201 | 3,386 | 2,717 | 2,630 |
| qaoa_reg5_n50_p6_ibm3_hex5 | 9,015 | 8,926 | 9,015 | 5,846 | 5,727 |
| rc_adder_6_ibm3_hex3 | 152 | 145 | 151 | 84 | 85 |
| gf2_6_mult_ibm1_hex3 | 596 | 475 | 551 | 372 | 367 |
| hhl_n7_ibm1_hex3 | 296 | 154 | 177 | 162 | 174 |

Against the better rival that is 0.81 and 0.80 as a geometric mean, and 0.77 and 0.77 for the five routed files. Routed hhl_n7 **loses** to Qiskit.
All results verify. Those of the second run are in range as Qiskit reads them, and the nine that are small enough agree with their inputs on a random state in its simulator, within 10⁻¹².

Between the runs I changed the seed, and gave expansions more of the time because of h2o_bk_n14. A search in `cx` still does better on that one: 3,483 in 10 s, and 3,069 against 3,133 at 20 million tries.
So it does on hwb10, with 20,217. Where few gadgets survive, expanding, contracting and the tile's own turns only cost time.
