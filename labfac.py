# Temporary. A random two-level design; rows are kept in ../rows.
import sys, os, subprocess, math, random, json, time
from concurrent.futures import ThreadPoolExecutor
seconds, waves = sys.argv[1], int(sys.argv[2])
C = dict(p="qaoa40:12000", q="mix42:12000", r="mix120:14000", s="four64:12000", t="all80:12000", a="gen:0:12000:1", f="weightedsum_n24_grid7x7_basic_cx:10000", h="h2o_bk_n14_grid4x4_tket_cx:12000")
BASE = dict(it.split("=") for it in "LEAN=1 LAPS=1 AS=.3 FFG=48000 CL=1000".split())
F = dict(OS=(.045,.12), RS=(.3,.6), AHOT=(.8,1.25), ACOLD=(.3,.5), ADDS=(1,2), TOLL=(3,4), SHOT=(.8,1.4), SLAST=(.35,.6), BS=(0,.2), BHEAT=(0,.1), HUBS=(.2,.4), WEIGHED=(.3,.7), SPAWNS=(.1,.25), FAR=(0,12), BIAS=(1,1.06))
def run(job):
    case, bits, seed = job
    env = {**os.environ, **BASE, **{k: str(v[b]) for (k, v), b in zip(F.items(), bits or [])}} if bits else dict(os.environ)
    name = C[case] if C[case].startswith("gen:") else f"../d/{C[case]}"
    out = subprocess.run(["target/release/examples/lab", name, seconds, str(seed)], env=env, capture_output=True, text=True)
    try: return [case, bits, [math.log(int(it)) for it in out.stdout.split()[1:4]]]
    except Exception: print("failed", case, bits, out.stderr[-200:])
rows = json.load(open("../rows")) if os.path.exists("../rows") else []
jobs = []
for wave in range(waves):
    # A Hadamard design of 16 runs for each circuit, with random signs and columns, over four waves.
    for case in C:
        at = (len(rows) // 32 + wave)
        rng = random.Random(f"{case}{at // 4}")
        columns, signs = rng.sample(range(1, 16), 15), [rng.randrange(2) for _ in F]
        for n in range(4 * (at % 4), 4 * (at % 4) + 4):
            bits = [(bin(n & c).count("1") + s) % 2 for c, s in zip(columns, signs)]
            jobs.append((case, None if at >= 16 else bits, random.randrange(1 << 30)))
with ThreadPoolExecutor(32) as pool: rows += [it or ["x", None, [0, 0, 0]] for it in pool.map(run, jobs)]
json.dump(rows, open("../rows", "w"))
mean = lambda v: sum(v) / max(1, len(v))
print(len(rows), *C)
for name, has in ("lean", True), ("base", False):
    for n in 0, 2: print(name, n, *(round(math.exp(mean([r[2][n] for r in rows if r[0] == c and bool(r[1]) == has]))) for c in C))
for i, (k, v) in enumerate(F.items()):
    e = [100 * (mean([r[2][2] for r in rows if r[0] == c and r[1] and r[1][i]]) - mean([r[2][2] for r in rows if r[0] == c and r[1] and not r[1][i]])) for c in C]
    print(k, v[1], f"{mean(e):+.2f} |", *(f"{it:+.1f}" for it in e))
