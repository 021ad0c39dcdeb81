import sys,json,tempfile,argparse,collections,os
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))+'/../benchmarks')
import batch
from pathlib import Path
# batch seconds nodes threads [detail]
a=argparse.Namespace(batch=Path(sys.argv[1]),program=Path('target/release/regraft'),nodes=int(sys.argv[3]),threads=int(sys.argv[4]),options=os.environ.get("OPT","").split())
with tempfile.TemporaryDirectory() as f: r=batch.optimize(a,float(sys.argv[2]),Path(f))
import re
L=collections.Counter(); M=collections.Counter()
for c in r['circuits']:
    k=c['name'][:3]; k=k if k in('mix','qao','rou') else 'oth'; L[k]+=c['after']['two_qubit']; M[k]+=c['search_seconds'] or 0
print(os.environ.get('TAG',''),' '.join(f"{k}{L[k]}/{M[k]:.0f}" for k in('mix','qao','rou','oth')),sum(L.values())-L['rou'])
if len(sys.argv)>5:
    for c in sorted(r['circuits'],key=lambda c:-c['before']['gates'])[:int(sys.argv[5])]:
        st=sorted(c['stages'].items(),key=lambda it:-it[1]['seconds'])[:5]
        print(c['name'][:-5],c['after']['two_qubit'],f"{c['search_seconds']:.0f}s re{c['gain']['redone']} un{c['gain']['undone']}",' '.join(f"{k[:4]}{v['seconds']:.0f}/{v['gain']}" for k,v in st))
if 0:
    w=r['workers']; w=list(w.values()) if isinstance(w,dict) else w
    print('first tile',sorted(round(x['first_tile_seconds'] or 0,1) for x in w)[::4],'search',sorted(round(x['search_seconds']) for x in w)[::4])
    t=r['timeline']; print([(round(x['seconds'],1),x['two_qubit']) for x in t[::max(1,len(t)//10)]+t[-1:]])
