#!/usr/bin/env python3
"""Throwaway: runs the named variants in turn and prints one line for each measured phase."""
import json, os, subprocess, sys, time
def phase(name, seconds, rate, measured=True):
    return dict(name=name, duration_s=seconds, appends_per_s=rate, measured=measured)
def jvm(*options): return ['--node-jvm-option=' + o for o in options]
VARIANTS = dict(
    base=[], switch=[], nogrowth=jvm('-Dablation.growth=1'),
    serial=jvm('-XX:-UseG1GC', '-XX:+UseSerialGC'), zgc=jvm('-XX:-UseG1GC', '-XX:+UseZGC'),
    shenandoah=jvm('-XX:-UseG1GC', '-XX:+UseShenandoahGC'),
    loops4=['--node-setting', 'client-threads=4'])
def read_steal(): return int(open('/proc/stat').readline().split()[8]) / 100
for name in sys.argv[1:]:
    phases = [phase('ramp', 1, 5000, False), phase('warm', 7, 50000, False), phase('step', 2, 150000, False)]
    if name == 'switch':
        order = ['base', 'noslice', 'nohuge', 'core0', 'core500']
        phases += [phase('step2', 2, 150000, False)]
        phases += [phase(f'{v}-{i}', 2, 150000) for i, v in enumerate(order + order[::-1])]
    else:
        phases += [phase('150k', 5, 150000)]
        if name in ('base', 'nogrowth', 'loops4'): phases += [phase('250k', 4, 250000)]
    json.dump(dict(name=name, seed=31, clients=dict(count=20000, skew=0.5), log_skew=0.5, phases=phases), open('/tmp/ab-w.json', 'w'))
    start, steal = time.time(), read_steal()
    if os.path.exists('/tmp/ab-r.json'): os.remove('/tmp/ab-r.json')
    run = subprocess.run(['bin/chainlog', 'bench', '--workload', '/tmp/ab-w.json', '--report', '/tmp/ab-r.json', '--base-port', '21000'] + VARIANTS[name],
        capture_output=True, text=True, env=dict(os.environ, ABLATION_FILE='/dev/shm/ablation'))
    if not os.path.exists('/tmp/ab-r.json'):
        print(name, 'failed', run.stderr[-200:]); continue
    report = json.load(open('/tmp/ab-r.json'))
    print(f'{name} rc={run.returncode} {time.time()-start:.0f}s steal={read_steal()-steal:.0f}s')
    for p in report['phases']:
        print(f" {p['name']} {p['append_ms']['p50']:.1f}/{p['append_ms']['p99']:.1f} dlv {p['delivery_ms']['p99']:.0f} gen {p['generator_delay_ms']['p99']:.1f} cpu {p['server_cpu_us_per_append']:.1f} rm {p['unnecessary_removals']}", flush=True)
