#!/usr/bin/env python3
"""measure.py EXECUTABLE WORKLOAD [bench flags]: one compact line, with CPU by thread."""
import sys,subprocess,time,json,os,re,glob,tempfile,collections,threading
exe,w=sys.argv[1:3]; wl=json.loads(re.sub(r'(?m)^\s*//.*','',open(w).read()))
d=tempfile.mkdtemp(dir=os.environ.get('DATA'))
os.environ['KNOBS']=d+'/k'
p=subprocess.Popen([exe,'bench','--workload',w,'--report',d+'/r.json','--dir',d+'/c']+sys.argv[3:],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
def nodes():
    r=[]
    for f in glob.glob('/proc/[0-9]*/cmdline'):
        try: c=open(f).read()
        except OSError: continue
        if 'NodeMain' in c and d in c: r.append(f.split('/')[2])
    return r
def snap(ns):
    c=collections.Counter()
    for n in ns:
        for t in glob.glob(f'/proc/{n}/task/*'):
            try: c[re.sub(r'[-#\d ]+$','',open(t+'/comm').read().strip())[:9]]+=int(open(t+'/schedstat').read().split()[0])/1e3
            except OSError: pass
    l=[x.split() for x in open('/proc/net/snmp') if x.startswith('Tcp:')]
    c['segs']=int(l[1][l[0].index('OutSegs')]); c['steal']=int(open('/proc/stat').readline().split()[8])*1e4
    return c,time.time()
res={}
def window(ph):
    ns=nodes(); time.sleep(ph['duration_s']*.15)
    if os.environ.get('HOOK'): subprocess.Popen(os.environ['HOOK'],shell=True,env=dict(os.environ,NODES=' '.join(ns)))
    a,t=snap(ns); time.sleep(ph['duration_s']*.7); b,u=snap(ns)
    n=ph['appends_per_s']*(u-t); res[ph['name']]=' '.join(f'{(b[k]-a[k])/n:.1f}' for k in ['client','core','storage-w','C2 Compil','segs','steal'])
out=[]
limit=threading.Timer(float(os.environ.get('LIMIT',100)),p.terminate); limit.daemon=True; limit.start()
for line in p.stdout:
    out.append(line)
    if 'reading the logs back' in line and os.environ.get('NOCHECK'): threading.Timer(1.5,p.terminate).start()
    if os.environ.get('V'): print(line,end='')
    m=re.search(r'phase \w*?k([-\d_]+):',line)
    if m: open(d+'/k','w').write(m[1])
    for ph in wl['phases']:
        if ph.get('measured',True) and ph['name'] not in res and re.search('phase '+ph['name']+':',line): res[ph['name']]=''; threading.Thread(target=window,args=(ph,)).start()
p.wait()
try: r=json.load(open(d+'/r.json'))
except Exception: print(''.join(out[-5:])[-500:]); sys.exit(0)
for ph in r['phases']:
    a=ph['append_ms']; print(ph['name'],f"{ph['acknowledged_per_s']/1e3:.0f}k {a['p50']:.1f}/{a['p99']:.0f} g{ph['generator_delay_ms']['p99']:.0f} d{(ph['delivery_ms'] or {}).get('p99') or 0:.0f} cpu{ph['server_cpu_us_per_append']:.1f} e{ph['reconfigurations']}",res.get(ph['name']))
print(' tl',' '.join(str(round(next((v for k,v in t.items() if 'p99' in k),0) or 0)) for t in r['timeline']),[round(f['append_max_ms']) for f in r['faults']],out[-1].strip()[:60])
subprocess.run(['rm','-rf',d])
