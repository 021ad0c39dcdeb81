import sys,os,glob,subprocess,math
from concurrent.futures import ThreadPoolExecutor
ms,cap,seeds=float(sys.argv[1]),float(sys.argv[2]),int(sys.argv[3]); confs=sys.argv[4:]
files=sorted(glob.glob(os.environ.get('G','/tmp/x/c/*.qasm')),key=lambda f:-os.path.getsize(f))
def run(j):
    f,c,s=j; env=dict(os.environ)
    for kv in c.split(','):
        if '=' in kv: k,v=kv.split('='); env['K_'+k]=v
    t=min(cap,ms*1e-3*sum(1 for _ in open(f)))
    o=subprocess.run(['target/release/examples/search_files','--seconds',str(t),'--seed',str(s),f],env=env,capture_output=True,text=True)
    try: return [int(x) for x in o.stdout.splitlines()[1].split()[3:5]]
    except Exception: print(j,o.stderr[-150:]); return [1e9,1e9]
jobs=[(f,c,s) for f in files for c in confs for s in range(1,seeds+1)]
with ThreadPoolExecutor(32) as p: r=dict(zip(jobs,p.map(run,jobs)))
m=lambda f,c,i:sum(r[f,c,s][i] for s in range(1,seeds+1))
print('ms',ms,'mixed(at 1/4) others(at 1/4) best worst')
for n,c in enumerate(confs):
    d=lambda f,i:100*math.log(m(f,c,i)/m(f,confs[0],i))
    mx=[f for f in files if 'mixed' in f]; ot=[f for f in files if f not in mx] or mx
    a=lambda fs,i:sum(d(f,i) for f in fs)/len(fs)
    o=sorted(files,key=lambda f:d(f,1)); nm=lambda f:f"{os.path.basename(f)[:4]}{d(f,1):+.1f}"
    print(n,f"{a(mx,1):+.2f}({a(mx,0):+.1f}) {a(ot,1):+.2f}({a(ot,0):+.1f})",nm(o[0]),nm(o[-2]),nm(o[-1]))
