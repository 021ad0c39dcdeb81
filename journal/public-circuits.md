# Public circuits against the release

What do the new planners gain together, at equal time, and what got worse? `d1edab2` against `b029919`, in three alternating runs on a quiet
server with 32 cores, with default options. Each circuit had a core of its own, at most 31 at once. `verify` accepted every result, with
`--coupling` for the routed ones and those kept on their own pairs.

```sh
regraft generate --gates 2M --out big.qasm
python benchmarks/one_core.py --regraft PROGRAM --out DIR --jobs 31 --set real 60 real/*.qasm --set routed 60 routed/*.qasm \
    --set mirrors 30 mirrors/*.qasm --set layers 30 layers/*.qasm --set large 30 large/*.qasm --set big 20 big.qasm --set nam 10 nam/*.qasm
```

`d1edab2` also had `--free free 60` with four circuits that look routed. A second series ran the large circuits for 3 s, for 6 s, and for the time that
[`tzap -Osuper` once took](past-runs.md#against-other-optimisers) on each, rounded down to seconds.

## Aims

| Work | Aim | Median | |
|---|---|--:|---|
| Compute, use, uncompute | 34,000 | 33,530 | Met |
| QAOA | 9,400 | 9,974 | **Missed** |
| The 39 | 10% fewer | 10.3% fewer | Met by the medians. Our worst run is 9.4% below the release's best. |
| Nam et al.; large, 30 s | No worse | 2.7% and 1.3% fewer | Met |
| 2 million gates, 20 s | No worse | 578,177 against 594,213 | Level: the ranges overlap |
| Large, 6 s | No later | 43% more | **Missed** |

- The large circuits' gain comes later than it did. We have not looked for the cause.
- These circuits were in view during tuning. Four give most of the gain on the 39: `mcry_table_n9`, `hhl_n10`, `qrom_8192x32` and `ae_integral_n12`.
- `c2h4_jw_n28` is still unsteady, by 14% between runs against the release's 23%. All runs had seed 0.
- The 2 million gates: 615,361; 570,830; 594,213 for the release, the last two stale. Now 568,645; 578,177; 598,544, the last stale.
  At 3 s the release's `multiplier_n400` was stale in runs 2 and 3, and our `gf2^128_mult` in run 2. No other result was.
- In the release's first run of the first series, other tenants took about 4% of the processor time.
- Gates of all kinds left of the large circuits in 30 s: 641,217 to 644,461 then, and 652,023 to 654,515 now. `multiplier_n400` has 7% more.

| With `--coupling all`, 60 s | `d1edab2` |
|---|---|
| `dtc_n100` | 15,150; 15,096; 15,064 |
| `h6_lowrank_n12` | 2,210; 2,233; 2,214 |
| `heisenberg_n225` | 1,260 each time |
| `surface_d11` | 3,010; 3,010; 3,002 |

## Other optimisers

Qiskit 2.6.3 at level 3 and `tzap -O3` (0.8.0) ran once, through the functions of `benchmarks/compare.py`, while a build shared the server.
They left 692,399 and 549,749 of the large circuits, as before, and 4,511 and 4,053 of Nam's.

The whole of `compare.py` did not end within the 220 s that we gave it on a fresh machine. On another, `tzap -Osuper` had not finished a circuit of 45 gates
after about two minutes. Its manual says that it is slower on first use. So its figures are the earlier ones, for the same version. pytket was not run again.

## Each circuit

Two-qubit gates left. *Change* compares medians. A name is bold if each new run is worse than each of the release's.

### 39 public circuits, 60 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `ae_integral_n12` | 21,687; 21,659; 21,665 | 13,328; 13,324; 13,288 | -38.5% |
| `bwt_n21` | 78,923; 77,646; 77,502 | 75,731; 75,470; 76,066 | -2.5% |
| `c2h4_jw_n28` | 23,531; 26,199; 21,306 | 21,826; 21,847; 19,233 | -7.2% |
| `clifford_n100` | 4,717; 4,593; 4,736 | 4,491; 4,504; 4,523 | -4.5% |
| `cliffordt_qft_n16` | 240; 240; 240 | 240; 240; 240 | 0.0% |
| **`dtc_n100`** | 15,260; 15,260; 15,260 | 19,800; 19,800; 19,800 | +29.8% |
| `givens_n16` | 3,099; 3,132; 3,128 | 3,031; 3,036; 3,017 | -3.1% |
| `grover_mqt_n11` | 7,430; 7,481; 7,414 | 7,487; 7,451; 7,439 | +0.3% |
| `h2o_bk_n14` | 3,219; 3,177; 3,194 | 2,848; 2,938; 2,827 | -10.8% |
| **`h6_lowrank_n12`** | 2,505; 2,504; 2,520 | 4,293; 4,313; 4,298 | +71.6% |
| `ham15_high` | 988; 990; 986 | 958; 956; 968 | -3.0% |
| **`heisenberg_n225`** | 1,260; 1,260; 1,260 | 1,480; 1,459; 1,483 | +17.5% |
| `hhl_n10` | 34,216; 34,153; 34,153 | 24,453; 24,442; 24,463 | -28.4% |
| `hrsmult_n33` | 4,226; 4,235; 4,238 | 2,293; 2,298; 2,296 | -45.8% |
| `mcry_table_n9` | 22,528; 22,528; 22,528 | 2,748; 2,751; 2,736 | -87.8% |
| `mcx_noaux_n60` | 25,951; 25,953; 25,954 | 25,954; 25,952; 25,954 | 0.0% |
| **`mottonen_n11`** | 4,087; 4,087; 4,087 | 4,088; 4,088; 4,088 | 0.0% |
| `prepare_alias_256` | 2,264; 2,260; 2,239 | 2,210; 2,197; 2,197 | -2.8% |
| `qaoa_ba_n149` | 1,595; 1,578; 1,585 | 1,520; 1,511; 1,509 | -4.7% |
| **`qftmult_n32`** | 1,234; 1,235; 1,220 | 1,277; 1,287; 1,308 | +4.3% |
| `qpe_n80` | 3,340; 3,296; 3,333 | 3,327; 3,316; 3,329 | -0.2% |
| `qpe_trotter_n14` | 3,149; 3,149; 3,149 | 1,552; 1,552; 1,554 | -50.7% |
| `qrom_1024x16` | 8,907; 8,835; 8,909 | 8,437; 8,362; 8,455 | -5.3% |
| `qrom_8192x32` | 105,847; 102,682; 103,275 | 94,006; 93,348; 93,824 | -9.2% |
| `qsd_n7` | 7,319; 7,319; 7,319 | 7,319; 7,319; 7,319 | 0.0% |
| `qugan_n395` | 2,161; 2,161; 2,161 | 2,161; 2,161; 2,161 | 0.0% |
| `qv_n32` | 1,536; 1,536; 1,536 | 1,536; 1,536; 1,536 | 0.0% |
| `qwalk_n12` | 3,845; 3,837; 3,840 | 3,825; 3,827; 3,844 | -0.3% |
| `random_n40` | 5,047; 5,022; 5,036 | 4,909; 4,914; 4,907 | -2.5% |
| `select_hubbard_8x8` | 2,285; 2,262; 2,254 | 2,168; 2,240; 2,156 | -4.2% |
| `shor_n18` | 5,157; 5,120; 5,117 | 4,835; 4,878; 4,863 | -5.0% |
| `shor_rsa_n34` | 91,298; 91,338; 91,475 | 89,903; 90,185; 90,343 | -1.3% |
| `stateprep_n12` | 4,083; 4,083; 4,083 | 4,083; 4,083; 4,083 | 0.0% |
| `su2_n100` | 3,000; 3,000; 3,000 | 3,000; 3,000; 3,000 | 0.0% |
| **`surface_d11`** | 3,032; 3,058; 3,045 | 3,598; 3,594; 3,601 | +18.2% |
| `twolocal_full_n60` | 177; 177; 177 | 177; 177; 177 | 0.0% |
| `uccsd_n8` | 342; 335; 346 | 305; 305; 304 | -10.8% |
| `weightedsum_n24` | 5,849; 5,834; 5,813 | 5,624; 5,630; 5,664 | -3.5% |
| **`zzmap_n50`** | 2,541; 2,539; 2,539 | 2,545; 2,544; 2,547 | +0.2% |
| All | 517,875; 515,753; 511,622 | 463,366; 462,835; 461,400 | -10.3% |

### Compute, use, uncompute, 30 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `adder_phase_n98` | 3,425; 3,314; 3,442 | 1,120; 1,118; 1,114 | -67.4% |
| `comparator_cry_n81` | 1,878; 1,878; 1,878 | 1,878; 1,876; 1,879 | 0.0% |
| `draper_add_bit_n41` | 2,487; 2,645; 2,450 | 2,415; 2,393; 2,426 | -2.9% |
| `gidney_add_sign_n95` | 1,889; 1,836; 1,865 | 1,729; 1,718; 1,707 | -7.9% |
| `grover_3sat_v16_c64` | 6,723; 6,736; 6,731 | 5,535; 5,532; 5,532 | -17.8% |
| `knapsack_sum_w16` | 16,126; 15,958; 15,882 | 10,767; 10,698; 10,785 | -32.5% |
| `multiplier_bit_n32` | 11,676; 11,659; 11,664 | 3,766; 3,768; 3,752 | -67.7% |
| `qrom_part_256x12` | 11,701; 11,742; 11,781 | 6,320; 6,251; 6,356 | -46.2% |
| All | 55,905; 55,768; 55,693 | 33,530; 33,354; 33,551 | -39.9% |

### QAOA, 30 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `qaoa_reg3_n200_p8` | 4,227; 4,224; 4,226 | 4,173; 4,169; 4,171 | -1.3% |
| `qaoa_reg4_n100_p10` | 3,575; 3,575; 3,574 | 3,462; 3,455; 3,462 | -3.2% |
| `qaoa_reg5_n50_p6` | 1,297; 1,284; 1,297 | 1,232; 1,232; 1,230 | -5.0% |
| `qaoa_reg6_n24_p12` | 1,275; 1,256; 1,264 | 1,118; 1,109; 1,111 | -12.1% |
| All | 10,374; 10,339; 10,361 | 9,985; 9,965; 9,974 | -3.7% |

### Routed, with their maps, 60 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `givens_n16_line16_l1_cx` | 9,916; 10,125; 9,709 | 6,217; 6,451; 6,051 | -37.3% |
| `grover_mqt_n11_hex3_tket_cx` | 17,831; 17,756; 17,759 | 13,163; 12,990; 13,094 | -26.3% |
| `h2o_bk_n14_grid4x4_tket_cx` | 15,627; 15,104; 15,319 | 5,203; 5,121; 5,175 | -66.2% |
| `h2o_bk_n14_hex3_cz` | 23,394; 23,294; 23,601 | 9,177; 9,003; 9,034 | -61.4% |
| `ham15_high_hex5_ecr` | 4,296; 4,299; 4,296 | 4,206; 4,375; 4,198 | -2.1% |
| `heisenberg_n225_grid15_cz` | 1,260; 1,260; 1,260 | 1,260; 1,260; 1,260 | 0.0% |
| `hrsmult_n33_hex5_cz` | 9,107; 9,032; 9,041 | 7,938; 7,823; 7,598 | -13.5% |
| `prepare_alias_256_grid8x8_l1_cz` | 14,369; 14,237; 14,166 | 5,841; 5,664; 5,876 | -59.0% |
| `qaoa_ba_n149_hex9_cz` | 13,052; 13,073; 12,990 | 8,903; 9,016; 8,902 | -31.8% |
| `qftmult_n32_hex5_ecr` | 9,101; 9,095; 9,068 | 8,859; 8,919; 8,837 | -2.6% |
| `qpe_n80_hex7_cz` | 6,094; 6,118; 6,066 | 4,703; 4,660; 4,560 | -23.5% |
| `qpe_trotter_n14_line14_basic_cx` | 5,676; 6,658; 5,715 | 2,521; 2,505; 2,577 | -55.9% |
| `qrom_1024x16_grid6_cz` | 54,230; 52,590; 53,104 | 28,038; 27,707; 27,715 | -47.8% |
| `qwalk_n12_hex3_l1_cx` | 10,184; 10,135; 10,117 | 6,896; 6,873; 6,824 | -32.2% |
| `select_hubbard_8x8_hex9_l1_cz` | 16,984; 16,770; 16,603 | 12,065; 11,819; 11,894 | -29.1% |
| `stateprep_n12_hex3_cz` | 6,035; 6,068; 6,114 | 5,398; 5,402; 5,394 | -11.0% |
| `uccsd_n8_hex3_cz` | 2,061; 2,064; 2,067 | 1,164; 1,156; 1,188 | -43.6% |
| `weightedsum_n24_grid7x7_basic_cx` | 22,384; 22,330; 22,546 | 10,114; 9,771; 9,945 | -55.6% |
| All | 241,601; 240,008; 239,541 | 141,666; 140,515; 140,122 | -41.5% |

### Nam et al., 10 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `adder_8` | 176; 180; 177 | 159; 158; 158 | -10.7% |
| `barenco_tof_10` | 84; 84; 84 | 70; 70; 70 | -16.7% |
| `barenco_tof_3` | 13; 13; 13 | 13; 13; 13 | 0.0% |
| `barenco_tof_4` | 24; 24; 24 | 22; 22; 22 | -8.3% |
| `barenco_tof_5` | 34; 34; 34 | 30; 30; 30 | -11.8% |
| `csla_mux_3` | 58; 58; 58 | 57; 57; 57 | -1.7% |
| `csum_mux_9` | 106; 107; 106 | 106; 106; 106 | 0.0% |
| `gf2^10_mult` | 340; 340; 340 | 336; 339; 338 | -0.6% |
| `gf2^4_mult` | 76; 76; 76 | 77; 76; 75 | 0.0% |
| `gf2^5_mult` | 108; 109; 109 | 107; 109; 111 | 0.0% |
| `gf2^6_mult` | 142; 139; 142 | 142; 139; 142 | 0.0% |
| `gf2^7_mult` | 182; 183; 182 | 178; 181; 179 | -1.6% |
| `gf2^8_mult` | 238; 241; 238 | 237; 237; 239 | -0.4% |
| `gf2^9_mult` | 283; 289; 284 | 279; 276; 278 | -2.1% |
| `mod5_4` | 12; 12; 12 | 12; 12; 12 | 0.0% |
| `mod_mult_55` | 34; 34; 34 | 34; 34; 34 | 0.0% |
| `mod_red_21` | 60; 60; 60 | 59; 59; 59 | -1.7% |
| `qcla_adder_10` | 142; 142; 142 | 142; 142; 143 | 0.0% |
| `qcla_com_7` | 99; 99; 99 | 91; 91; 91 | -8.1% |
| `qcla_mod_7` | 231; 230; 228 | 224; 222; 224 | -2.6% |
| `rc_adder_6` | 56; 56; 56 | 56; 56; 56 | 0.0% |
| `tof_10` | 54; 54; 54 | 54; 54; 54 | 0.0% |
| `tof_3` | 12; 12; 12 | 12; 12; 12 | 0.0% |
| `tof_4` | 18; 18; 18 | 18; 18; 18 | 0.0% |
| `tof_5` | 24; 24; 24 | 24; 24; 24 | 0.0% |
| `vbe_adder_3` | 32; 32; 32 | 28; 28; 28 | -12.5% |
| All | 2,638; 2,650; 2,638 | 2,567; 2,565; 2,573 | -2.7% |

### Large, 30 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `adder_2048` | 20,469; 20,469; 20,471 | 20,472; 20,469; 20,469 | 0.0% |
| `gf2^128_mult` | 35,177; 35,126; 35,177 | 35,178; 35,125; 35,117 | -0.1% |
| `gf2^32_mult` | 2,627; 2,627; 2,627 | 2,600; 2,622; 2,616 | -0.4% |
| `hwb10` | 17,522; 17,543; 17,526 | 15,966; 16,035; 16,056 | -8.5% |
| `hwb12` | 97,764; 97,322; 97,278 | 93,595; 93,213; 94,084 | -3.8% |
| `hwb8` | 3,687; 3,679; 3,657 | 3,348; 3,334; 3,341 | -9.2% |
| **`multiplier_n400`** | 70,730; 69,522; 69,861 | 71,619; 71,745; 71,830 | +2.7% |
| `qft_2048` | 26,545; 26,546; 26,545 | 26,546; 26,546; 26,546 | 0.0% |
| `qftadd_512` | 20,244; 20,244; 20,244 | 20,244; 20,244; 20,244 | 0.0% |
| All | 294,765; 293,078; 293,386 | 289,568; 289,333; 290,303 | -1.3% |

### Large, in tzap's time

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| `adder_2048` | 20,470; 20,478; 20,478 | 20,477; 20,469; 20,471 | 0.0% |
| `gf2^128_mult` | 35,129; 35,117; 35,115 | 35,180; 35,181; 35,117 | +0.2% |
| `gf2^32_mult` | 2,638; 2,631; 2,628 | 2,617; 2,615; 2,620 | -0.5% |
| `hwb10` | 17,753; 17,613; 17,681 | 16,133; 16,199; 16,329 | -8.4% |
| `hwb12` | 97,323; 97,313; 96,928 | 92,624; 93,286; 92,643 | -4.8% |
| `hwb8` | 3,725; 3,693; 3,708 | 3,381; 3,369; 3,357 | -9.1% |
| `multiplier_n400` | 69,693; 72,814; 72,890 | 72,863; 73,870; 73,014 | +0.3% |
| `qft_2048` | 26,546; 26,546; 26,546 | 26,547; 26,546; 26,546 | 0.0% |
| `qftadd_512` | 20,244; 20,244; 20,244 | 20,244; 20,244; 20,244 | 0.0% |
| All | 293,521; 296,449; 296,218 | 290,066; 291,779; 290,341 | -2.0% |

### Large, 6 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| **`adder_2048`** | 20,469; 20,472; 24,560 | 55,215; 55,215; 42,951 | +169.7% |
| `gf2^128_mult` | 35,158; 35,178; 35,234 | 35,183; 35,203; 35,186 | 0.0% |
| `gf2^32_mult` | 2,630; 2,629; 2,634 | 2,619; 2,634; 2,621 | -0.3% |
| `hwb10` | 18,045; 18,098; 18,072 | 17,124; 17,130; 17,218 | -5.2% |
| **`hwb12`** | 103,506; 101,712; 101,426 | 113,286; 109,229; 118,350 | +11.4% |
| `hwb8` | 3,782; 3,804; 3,792 | 3,468; 3,464; 3,496 | -8.5% |
| **`multiplier_n400`** | 83,760; 99,245; 75,196 | 191,322; 173,472; 182,250 | +117.6% |
| `qft_2048` | 26,545; 26,547; 26,546 | 26,546; 26,546; 26,546 | 0.0% |
| `qftadd_512` | 20,244; 20,244; 20,244 | 20,244; 20,243; 20,244 | 0.0% |
| All | 314,139; 327,929; 307,704 | 465,007; 443,136; 448,862 | +42.9% |

### Large, 3 s

| Circuit | `b029919` | `d1edab2` | Change |
|---|---|---|--:|
| **`adder_2048`** | 20,479; 24,566; 24,564 | 66,483; 55,215; 77,763 | +170.7% |
| `gf2^128_mult` | 98,685; 98,685; 98,685 | 89,586; 98,685; 98,685 | 0.0% |
| `gf2^32_mult` | 2,639; 2,644; 2,643 | 2,646; 2,630; 2,631 | -0.5% |
| `hwb10` | 18,886; 18,413; 18,523 | 18,810; 18,554; 18,989 | +1.5% |
| `hwb12` | 150,745; 119,367; 150,745 | 144,859; 130,537; 125,897 | -13.4% |
| `hwb8` | 3,847; 3,861; 3,839 | 3,569; 3,558; 3,687 | -7.2% |
| **`multiplier_n400`** | 183,678; 145,708; 145,708 | 214,584; 216,000; 216,000 | +48.2% |
| `qft_2048` | 26,546; 26,546; 26,546 | 26,547; 26,546; 26,546 | 0.0% |
| `qftadd_512` | 20,244; 20,245; 20,244 | 20,243; 20,245; 20,248 | 0.0% |
| All | 525,749; 460,035; 491,497 | 587,327; 571,970; 590,446 | +19.5% |

## Superseded figures

Of the builds that led to `7cfa0ad`, as the manual gave them. The routed circuits' total was 145,569 in one later run, at `9790892` on a busy machine.

`regraft optimize FILE --out DIR --time TIME --threads 1` on the server, three alternating runs. Ten of the 39 that hardly change shared one core.

| Left | Time | The release | Now |
|---|--:|---|---|
| 18 circuits routed by Qiskit or pytket, with their maps as `--coupling` | 60 s | 243,518; 242,256; 242,312 | 154,107; 156,881; 154,262 |
| Eight programs that compute, use and uncompute | 30 s | 56,052; 55,883; 55,593 | 44,037; 44,202; 44,120 |
| 39 circuits from public generators and suites | 60 s | 513,885; 514,955; 530,061 | 501,412; 494,551; 495,047 |
| The [nine large circuits](../docs/performance.md#against-other-optimisers) | 28 s | 294,765; 297,510; 296,979 | 293,146; 292,893; 290,848 |
| Four QAOA circuits on sparse graphs | 30 s | 10,360; 10,362; 10,339 | 10,212; 10,163; 10,147 |

Three of the 39 are unrouted but [look routed](../docs/devices.md): `dtc_n100`, `surface_d11` and `h6_lowrank_n12`.
They now keep 33,925 to 33,999, and the first two lose nothing. With `--coupling all` they keep 20,619, against the release's 20,865.

On the busy server:

| Left | The release | Now |
|---|---:|---:|
| The 26 arithmetic circuits of Nam et al., as one batch, 15 s on four threads | 2,673 | 2,645 |
| hwb10, 20 s on one core | 17,633 | 16,931 |
| multiplier_n400, likewise | 72,783 | 71,464 |
| gf2^32_mult | 2,635 | 2,632 |
| adder_2048 | 20,474 | 20,526 |

A short run can leave more one-qubit gates than the release did. In these, adder_2048 ends with 62,096 gates in all against 52,422,
and multiplier_n400 with 184,098 against 150,566.
