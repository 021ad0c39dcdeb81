# Which circuits the generator pairs up

**Problem.** The prototype's recipe (extend class representatives, pair all that share no end) was
said to give 8,163 rules from four families. Built as described, it gave about 68,000.

Rules from each family (A: 3 wires, 3 gates of everything; B: 2 wires, 5 gates with constants;
C: 3 wires, 6 gates of h, cx and two variables; D: 4 wires, 5 gates of cx and one variable):

| Variant | A | B | C | D |
|---|---:|---:|---:|---:|
| Gate order matters, all pairs | 216 | 9,966 | 40,630 | 17,837 |
| ... only pairs with the representative | 130 | 3,515 | 13,126 | 5,185 |
| Modulo commutation, all pairs | 112 | 6,790 | 14,328 | 3,130 |
| ... only pairs with the representative | 90 | 2,623 | 4,577 | 994 |
| Modulo commutation, every part a representative | 92 | 1,477 | 2,144 | 420 |
| Modulo commutation, every part as short as can be | 169 | 10,687 | 11,363 | 1,160 |

Reading the output showed what the surplus was: rules such as `rz(a); h; h -> x; rz(-a); x`, a real
rule with a cancelling pair riding along. Requiring that a circuit stay minimal without any one first
or last gate removes them at the root, which pairing with the representative alone does not.

**Choice.** The last two rows are both kept, as `enumerate` and `enumerate all`. They are modulo
commutation because the matcher is; all two-gate swaps are listed so that proofs can spell the
reordering out. Later I also dropped pairs in which neither side is minimal (`cx; cx -> h; h`).

**Constants that pass through.** Families with S and Z repeat every symbolic rule three times. Trying
each constant as a variable, with the exact check as the judge, folds them together. The same step
turns much of Quartz's Clifford+T library into rules for any angle.

**Imports.** Quartz's files shrink a lot under the same normal form: `nam_325_ecc.json` has 11,474
circuits and gives 1,335 rules; the rest differ by names or by the order of commuting gates. The Nam files
have no rule with a constant angle, no zero rule and no quarter-turn split, so the importer adds the
identities of up to three gates (about 120 rules). I turn `t` and `tdg` into `rz` rather than keep a
Clifford+T gate set, which could not read a circuit with any other angle.
