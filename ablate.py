#!/usr/bin/env python3
"""usage: ab.py small|full|full250 'label|launcher|args'...; n:OPT and g:OPT are JVM options of nodes and generators."""
import json, os, subprocess, sys, time
def phase(name, seconds, rate, measured=True):
    return dict(name=name, duration_s=seconds, appends_per_s=rate, measured=measured)
def read_steal(): return int(open('/proc/stat').readline().split()[8]) / 100
import collections, glob
def sample(parent):
    c=collections.Counter()
    for pid in [d[6:] for d in glob.glob('/proc/[0-9]*')]:
        try:
            if 'NodeMain' not in open(f'/proc/{pid}/cmdline').read(): continue
            def ticks(f):
                t=open(f).read(); x=t[t.rindex(')')+2:].split(); return t[t.index('(')+1:], int(x[11])+int(x[12])
            c['oth']+=ticks(f'/proc/{pid}/stat')[1]
            for f in glob.glob(f'/proc/{pid}/task/*/stat'):
                try: n,t=ticks(f)
                except OSError: continue
                for k,p in (('cl','client-'),('co','core'),('st','storage')):
                    if n.startswith(p): c[k]+=t; c['oth']-=t
        except OSError: pass
    c['io']=[int(l.split()[1]) for l in open('/proc/vmstat') if l.startswith('pgpgout')][0]
    return time.time(),c
size=sys.argv[1]
for spec in sys.argv[2:]:
    name, home, args = spec.split('|')
    args=[a.replace('n:-','--node-jvm-option=-',1).replace('g:-','--generator-jvm-option=-',1) for a in args.split()]
    [os.remove(f) for f in glob.glob('/dev/shm/ab-gc-*')]; args+=['--node-jvm-option=-Xlog:gc:file=/dev/shm/ab-gc-%p:timemillis']
    w=dict(name='ab', seed=31, clients=dict(count=20000, skew=0.5), log_skew=0.5)
    if size=='small':
        w.update(cluster=dict(nodes=3,logs=16),clients=dict(count=8000,skew=0.5),phases=[phase('ramp',1,2000,False),phase('warm',8,8000,False),phase('150k',8,20000)])
    else:
        w['phases']=[phase('ramp',1,5000,False),phase('warm',8,50000,False),phase('150k',14,150000)]+([phase('200k',3,200000)] if size=='full250' else [])
    json.dump(w, open('/tmp/ab-w.json', 'w'))
    start, steal = time.time(), read_steal()
    if os.path.exists('/tmp/ab-r.json'): os.remove('/tmp/ab-r.json')
    run = subprocess.Popen([home+'/bin/chainlog', 'bench', '--workload', '/tmp/ab-w.json', '--report', '/tmp/ab-r.json', '--base-port', os.environ.get('PORT','11000')] + args, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    threads=line=''
    for line in run.stderr:
        if 'phase 150k' in line:
            t0,c0=sample(run.pid); time.sleep(6.5); t1,c1=sample(run.pid)
            threads=f"{(c1['io']-c0['io'])*1.024e-3/(t1-t0):.0f}MB/s jit0={c0['oth']/100:.0f}s "+' '.join(f"{k}={(c1[k]-c0[k])*1e4/(t1-t0)/w['phases'][2]['appends_per_s']:.1f}" for k in ('cl','co','st','oth'))
    run.wait()
    if not os.path.exists('/tmp/ab-r.json'):
        print(name, 'failed', line[-300:], flush=True); continue
    pauses=sorted(round(float(l.split()[-1][:-2])) for f in glob.glob('/dev/shm/ab-gc-*') for l in open(f) if 'Pause' in l and t0*1000<int(l[1:14])<t0*1000+14000); threads+=' P'+','.join(str(p) for p in pauses[-9:] if p)
    report = json.load(open('/tmp/ab-r.json'))
    print(f'{name} rc={run.returncode} {time.time()-start:.0f}s steal={read_steal()-steal:.0f}', threads, *[
        f"| {p['append_ms']['p50']:.1f}/{p['append_ms']['p99']:.1f}/{p['append_ms']['max']:.0f} dlv {p['delivery_ms']['p99']:.1f} gen {p['generator_delay_ms']['p99']:.1f} gc {p['generator_cpu_cores']:.1f} cpu {p['server_cpu_us_per_append']:.1f} rm {p['unnecessary_removals']}" for p in report['phases']], flush=True)
