# Toffolis in pairs: spellings, hinges and twins

The figures of the first trials of these stages were not kept. What follows was measured afterwards, on the finished code,
by turning one stage off at a time. So it shows what each is worth, and not how it was chosen.

## The problem

A Toffoli has six cx: a *square* of four onto its target, and a *pair* between its controls. Most Toffolis in arithmetic are
undone later, and then three each are enough. Merging rotations on equal parities finds part of that only if the two happen
to be spelt with opposite signs, and walks find the rest only where the two fit into one window.

## The stages

| Stage | Does | Saves |
|---|---|---|
| Shallow | Respells the seven-cx Toffoli of RevLib's translations as a square and a pair | One cx, and the other stages then see it |
| Twins | Cancels two Toffolis on the same wires outright, and takes again what that uncovers | All twelve |
| Pairs | Chooses each Toffoli's sign, the order of its controls and the wire of its square. It removes nothing itself. | Two for each, once parities are merged |
| Hinges | Takes a cx beside an `h` along both its wires, to the next cx between them | One for each |

## Measured

The whole program on one core of a loaded machine, seed 0, every result verified. "All" is `0dfc10e`, which has no twins. cx
left after 3 s and after 12 s:

| Circuit | cx in | Release (`b76ad79`) | All | No pairs | No hinges |
|---|---:|---:|---:|---:|---:|
| adder_2048 | 77,763 | 26,609; 22,515 | 24,560; 20,469 | 26,608; 24,912 | 20,480; 20,474 |
| multiplier_n400 | 216,000 | 134,906; 74,017 | 121,200; 73,068 | 110,282; 72,535 | 118,209; 69,610 |
| hwb10 | 35,170 | 20,234; 18,644 | 19,278; 18,439 | 20,297; 18,729 | 19,700; 18,679 |
| hwb11 | 98,023 | 59,870; 54,968 | 56,091; 53,523 | 58,704; 54,404 | 57,285; 53,930 |
| bwt_n21 | 174,800 | 134,406; 83,175 | 101,789; 80,729 | 99,974; 81,188 | 99,855; 81,731 |
| square_root_n45 | 54,151 | 28,227; 27,675 | 27,943; 25,963 | 27,944; 27,089 | 28,226; 27,605 |
| mod_adder_1024 | 1,720 | 942; 925 | 933; 926 | 941; 928 | 932; 925 |
| sao2_257 | 16,864 | 7,773; 6,865 | 6,592; 6,548 | 7,002; 6,762 | 6,599; 6,571 |
| generated arithmetic | 42,154 | 24,463; 24,128 | 23,702; 23,697 | 24,110; 24,053 | 24,357; 23,869 |
| generated, mixed | 42,384 | 23,493; 22,547 | 22,379; 21,810 | 22,729; 21,953 | 23,284; 21,908 |

At 3 s the three largest are still in their first pass, and the figure says only how far it got. The 69,610 looked like a
case against hinges, but it is the luck of an opening: two more runs without them ended at 72,808 and 72,839, and later runs
with them anywhere from 69,874 to 73,139. square_root_n45 is such a lottery too, from 24,931 to 28,226 with the release alone.

So pairs and hinges mostly buy time. With one of them off, walks and reuse get to within about 3%, luck apart. Respelling buys
as much or more:

| RevLib, seven cx for each Toffoli | cx in | Release | All | No respelling |
|---|---:|---:|---:|---:|
| plus63mod4096_163 | 56,329 | 26,305; 23,973 | 22,908; 22,662 | 26,445; 25,773 |
| sao2_257 | 16,864 | 7,773; 6,865 | 6,592; 6,548 | 7,645; 6,749 |
| sym9_193 | 15,232 | 6,806; 6,346 | 6,266; 6,192 | 7,017; 6,429 |
| hwb7_59 | 10,681 | 5,056; 4,942 | 4,855; 4,798 | 5,107; 4,884 |

Over 59 circuits, from the large public ones to QASMBench, Feynman, RevLib and Qiskit's library, the mean cut went from the
release's 38.6% to 40.6% at 3 s, and from 42.2% to 43.0% at 12 s. At 12 s two were over 1% worse than with the release: a barrel
shifter (6,313 against 6,202) and a Grover search (6,357 against 6,231). Over three more seeds the shifter stayed 1% behind,
and the search varied by 6% from seed to seed. On the 26 small arithmetic circuits it went from 40.8% to
40.9% at 1 s, and from 41.7% to 42.0% at 5 s.

Pairs take 0.1 to 0.2 s of the first pass of half a million gates, and hinges 0.05 to 0.15 s.

## Twins

One RevLib file stood at 30,005 cx after 12 s and at 14,302 after 90 s. A short script that cancels whole Toffolis left nothing
of it: it was a circuit followed by its inverse. Pairs judge by hashes of values, and a wire gets a new hash at each `h`, so only
the innermost two Toffolis looked alike. All the others were paired within their own half, which spoilt the mirror.

| Option | |
|---|---|
| A hash that knows that a second Toffoli restores its target | It would also pair Toffolis whose rotations no proof can bring together. Not built. |
| Merge the twins' rotations as parities, one by one | A rotation stops at the first on its parity, which may be a third Toffoli's. Not built. |
| **Mirror the later twin, sort the controls' lanes, and cancel from the middle** | Built from the moves that pairs already had. |

| After the first pass | cx in | Without | With |
|---|---:|---:|---:|
| urf2_152 and its inverse | 60,360 | 37,729 | 0 |
| urf6_160 and its inverse | 128,880 | 73,447 | 0 |
| The first 2,500 gates of avg8_325 | 5,912 | 3,738 | 1,638 |
| bwt_n21 | 174,800 | 123,812 | 109,010 |
| generated arithmetic | 42,154 | 26,286 | 26,406 |

Most of bwt_n21's twins have a `cx` on their target between them, which is turned round and passes the square. Walks find those too, so
at 12 s it ends between 80,000 and 82,000 either way.

Unzipping fails as a whole if one step is missed, so a seeded test of deep networks found what the files did not. A cx that a
cancellation had uncovered was never looked at again. Taking the next few gates again made it far worse, since that also took
gates before their turn; only those that have been taken once are taken again.

## What is left

- Twins do not cancel across another Toffoli on their target, nor across a seam between tiles.
- If a Toffoli's single rotations come after its pair, a cx between its controls just after it can be mistaken for the pair.
- These stages leave a ladder on dirty wires at ten cx for each control. [Mirrors](mirrors.md) now take it to eight.
- Ladders that Qiskit has built come back nearly as they were: 0 to 1% for single ones, and 5 to 18% for circuits made of them.
- A gate with three controls is not paired here, but by mirrors.

## What the first pass costs

The first four tiles of `regraft generate --gates 2M`, 1.75 million gates, on one core of a loaded machine. The times include the harvests
and the store's work that fell within a stage.

| Stage | Seconds | cx removed |
|---|---:|---:|
| Carrying and twins, both sweeps | 0.53 | 24,606 |
| Stacks | 0.36 | 32,399 |
| Pairs | 0.66 | through the others |
| Parities | 1.65 | 58,386 |
| Braids and webs | 0.11 | 1,469 |
| Fans | 1.42 | 51,539 |
| Hinges | 0.53 | 25,094 |
| Tangles | 0.31 | 68 |
| Reroutes, [since dropped](reroutes.md) from such tiles | 0.29 | 1,960 |

So the aim of a whole first pass, checked, in 10 s is still missed: a run of 10 s ends between 695,000 and 780,000 of 897,015 cx. Search has
about half of the core, and the profile of the pass is flat. After 20 s four runs ended between 561,000 and 588,000, and four of the release between
552,000 and 618,000. Remembering which columns of a Fourier transform are sorted saved nothing that I could measure.
