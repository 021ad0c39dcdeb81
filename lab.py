# Temporary. lab.py DATA JOBS SECONDS SEED CASES CONFIG...
import sys, os, subprocess, math
from concurrent.futures import ThreadPoolExecutor
data, jobs, seconds, seed, cases = sys.argv[1:6]
C = dict(a="gen:0:20000:1", b="gen:0:30000:2", c="gen:1:20000:3", d="gen:2:20000:4", e="gen:4:20000:5",
 f="weightedsum_n24_grid7x7_basic_cx:24000", g="qwalk_n12_hex3_l1_cx:16000", h="h2o_bk_n14_grid4x4_tket_cx:20000",
 i="qaoa_ba_n149_hex9_cz:35000", j="prepare_alias_256_grid8x8_l1_cz:30000", k="hrsmult_n33_hex5_cz:30000", l="givens_n16_line16_l1_cx:16000",
 m="gen:0:120000:6", n="gen:2:60000:7", p="qaoa40:99999", q="mix42:99999", r="mix120:99999", s="four64:99999", t="all80:99999", u="mix390:999999", v="mix800:999999")
M = dict(S="STOP=1 FT=100", X="RG=45000 RQ=1000", N="LEAN=1 LAPS=1 OS=.045 AS=.3 FAR=8 NEAR=2 FFG=48000 PER=0 CL=1000", L="LAPS=1 OS=.03 RIV=50 AS=.25 RRG=50000 RRQ=2000 MREF=1e7 ATRIAL=2 ALONG=90 FAR=20 FFG=48000 PER=0 CL=1000", W="RG=50000 RQ=2000", B="")
def run(job):
    config, case = job
    env = dict(os.environ)
    for word in config.split(","):
        env.update(it.split("=") for it in M.get(word, word).split())
    case = C[case] if C[case].startswith("gen:") else f"{data}/{C[case]}"
    out = subprocess.run([os.environ.get("LAB", "target/release/examples/lab"), case, seconds, seed], env=env, capture_output=True, text=True)
    if "V" in env: print(job, out.stdout, out.stderr[-6000:], flush=True)
    try: return [int(it) for it in out.stdout.split()[1:4]] + ["!" * ("UNPROVED" in out.stdout)]
    except Exception: return None
configs = sys.argv[6:]
with ThreadPoolExecutor(int(jobs)) as pool:
    rows = list(pool.map(run, [(config, case) for config in configs for case in cases]))
for at, config in enumerate(configs):
    row = [it if it and len(it) == 4 else [1, 1, 1, "?"] for it in rows[at * len(cases):][:len(cases)]]
    means = [round(math.exp(sum(math.log(it[n]) for it in row) / len(row))) for n in range(3)]
    print(config, *means, "|", *(f"{it[2]}{it[3]}" for it in row))
