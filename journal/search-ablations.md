# The search with and without each part

`e288a27`, with one part at a time switched off by a patch. `examples/search_files.rs`, 10 s of processor time for each
file, on a machine at a load of about 50. *Large* is the large circuits but gf2^32_mult (712,966 cx). *Generated* is eight
circuits of 100,000 gates, one of each family, one deep and one that does not repeat (378,713 cx).

| | large, cx | mean cut | generated, cx | mean cut |
|---|---:|---:|---:|---:|
| everything, two seeds | 372,871; 366,532 | 45.7%; 46.2% | 197,512; 197,460 | 44.5%; 44.5% |
| no first pass | 392,094 | 41.3% | 227,943 | 38.0% |
| no merging on parities | 381,038 | 45.6% | 200,928 | 43.5% |
| no reuse | 456,520 | 37.9% | 202,086 | 43.2% |
| reuse by sweeps only, not everywhere at once | 398,041 | 43.4% | 198,650 | 44.1% |
| no reuse across angles | 367,156 | 46.4% | 199,095 | 44.0% |
| no window on what the last win made | 373,475 | 45.4% | 197,032 | 44.6% |
| fixed walks of 200 gates and 128 tries a gate | 402,674 | 42.6% | 226,392 | 36.1% |

Most of the spread between seeds is adder_2048 and multiplier_n400 (`reuse.md`), so on the large circuits nothing under
6,000 cx means anything.

- Reuse is worth a fifth on the real circuits and 2% on generated ones, whose blocks differ in size and order.
- Reuse across angles shows only on Pauli evolutions (18,351 against 17,319 and 16,850). I had expected the Fourier
  circuits to gain most from it; by this commit the first pass takes their ladders before any walk does.
- Following up a win was worth 2.6% when I added it (`windows.md`), before rotations merged on parities, and is worth
  nothing now. My guess is that it had been walking down the same nests that the first pass now unzips.
