# $1: regraft
set -e; D=/tmp/x; mkdir -p $D/c; P="python3 ../candidate/benchmarks/programs.py"
$P --out $D/b1 --seed 1; $P --out $D/b2 --seed 2
$P --out $D/c --kind mixed --circuits 1 --gates 100000 --gates-a-qubit 170 --seed 2
$P --out $D/c --kind mixed --circuits 1 --gates 50000 --gates-a-qubit 200 --seed 3
$P --out $D/c --kind mixed --circuits 1 --gates 25000 --gates-a-qubit 300 --seed 4
$1 generate --gates 70k --family mixed --seed 5 --out $D/c/mixed_g5.qasm
$1 generate --gates 40k --family mixed --shape wide --seed 6 --out $D/c/mixed_w6.qasm
cp $D/b1/{lookup_1_6,arithmetic_1_4,fourier_1_5,chemistry_1_7}.qasm $D/c; cp $D/b1/qaoa_1_11.qasm $D/c
for n in qrom_1024x16 shor_n18 hrsmult_n33 random_n40 prepare_alias_256 qpe_n80 select_hubbard_8x8 bwt_n21 grover_mqt_n11; do xzcat ../shared/data/real/$n.qasm.xz > $D/c/$n.qasm; done
for n in hwb8 'gf2^32_mult'; do xzcat ../shared/data/large/$n.qasm.xz > $D/c/$n.qasm; done
