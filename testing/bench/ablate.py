#!/usr/bin/env python3
"""Runs variants in alternating windows of one benchmark run, and prints CPU per thread group and latency."""
import argparse, glob, json, os, re, signal, statistics, subprocess, sys, tempfile, threading, time
from collections import Counter, defaultdict

parser = argparse.ArgumentParser()
parser.add_argument("--exe", default="bin/chainlog")
parser.add_argument("--shape", default="average")
parser.add_argument("--rate", type=int, default=0)
parser.add_argument("--window", type=float, default=2)
parser.add_argument("--rounds", type=int, default=2)
parser.add_argument("--warm", type=float, default=8)
parser.add_argument("--label", default="")
parser.add_argument("--jvm", default="")
parser.add_argument("--tls", action="store_true")
parser.add_argument("--check", action="store_true")
parser.add_argument("--hook", default="")
parser.add_argument("--port", default="16000")
parser.add_argument("variants", nargs="*", default=["-"])
args = parser.parse_args()
SHAPES = {
    "average": ({"clients": {"count": 20000, "skew": 0.5}, "log_skew": 0.5}, 150000),
    "slow": ({"clients": {"count": 12000, "skew": 0.5}, "log_skew": 0.5, "readers": {"latest_offset_per_s": 20, "point_reads_per_s": 20}}, 25000),
    "small": ({"cluster": {"nodes": 3, "logs": 32}, "clients": {"count": 6000, "skew": 0.5}, "log_skew": 0.5}, 40000),
    "one": ({"cluster": {"nodes": 3, "logs": 1}, "clients": {"count": 2000}}, 6000),
}
workload, rate = SHAPES[args.shape]
rate = args.rate or rate
if args.tls:
    workload.setdefault("cluster", {})["tls"] = True
order: list[str] = []
for index in range(args.rounds):
    order += args.variants if index % 2 == 0 else args.variants[::-1]
def find_rate(variant: str) -> int:
    match = re.search(r"rate=(\d+)", variant)
    return int(match[1]) if match else rate
phases = [{"name": "warm0", "duration_s": 8, "appends_per_s": min(rate, 50000 if args.shape != "slow" else 8000), "measured": False},
          {"name": "warm1", "duration_s": args.warm, "appends_per_s": rate, "measured": False}]
for index, variant in enumerate(order):
    phases.append({"name": f"gap{index}", "duration_s": 0.4, "appends_per_s": find_rate(variant), "measured": False})
    phases.append({"name": f"w{index}", "duration_s": args.window, "appends_per_s": find_rate(variant), "measured": True})
phases.append({"name": f"gap{len(order)}", "duration_s": 0.3, "appends_per_s": rate, "measured": False})
workload["phases"] = phases
directory = tempfile.mkdtemp()
knob_file, report_file = f"{directory}/knobs", f"{directory}/report.json"
json.dump(workload, open(f"{directory}/w.json", "w"))
def write_knobs(text: str) -> None:
    open(knob_file + ".new", "w").write(text)
    os.rename(knob_file + ".new", knob_file)
write_knobs(order[0])
command = [args.exe, "bench", "--workload", f"{directory}/w.json", "--report", report_file, "--dir", directory, "--base-port", args.port,
           f"--node-jvm-option=-Dknobs={knob_file}"] + [f"--node-jvm-option={x}" for x in args.jvm.split()]
if args.shape == "slow":
    command += ["--node-jvm-option=-Ddilation=6", "--node-setting", "failure-timeout=48ms", "--node-setting", "client-threads=2", "--node-jvm-option=-XX:ActiveProcessorCount=4"]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
def list_nodes() -> list[str]:
    pids = []
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            text = open(path).read()
            if "NodeMain" in text and knob_file in text:
                pids.append(path.split("/")[2])
        except OSError:
            pass
    return pids
def classify(name: str) -> str:
    for prefix, group in (("core", "core"), ("client-", "cl"), ("storage-writer", "wr"), ("C1", "jit"), ("C2", "jit"), ("Shen", "gc"), ("G1", "gc"), ("GC", "gc"), ("Z", "gc"), ("VM Thread", "gc")):
        if name.startswith(prefix):
            return group
    return "etc"
def take_sample() -> Counter[str]:
    sample: Counter[str] = Counter()
    sample["time"] = time.monotonic()
    for pid in pids:
        sample["disk"] += int(re.search(r"write_bytes: (\d+)", open(f"/proc/{pid}/io").read())[1])
        for task in os.listdir(f"/proc/{pid}/task"):
            try:
                base = f"/proc/{pid}/task/{task}"
                if task not in groups:
                    groups[task] = classify(open(base + "/comm").read())
                run_ns, _, switches = map(int, open(base + "/schedstat").read().split())
            except OSError:
                continue
            sample[groups[task]] += run_ns
            sample["n" + groups[task]] += switches
    sample["steal"] = int(open("/proc/stat").readline().split()[8])
    return sample
pids: list[str] = []
groups: dict[str, str] = {}
samples: dict[str, Counter[str]] = {}
def stop_when_saved() -> None:
    while process.poll() is None and not (os.path.exists(report_file) and os.path.getsize(report_file) and '"delivery_ms"' in open(report_file).read()):
        time.sleep(0.2)
    first_time = os.path.getmtime(report_file)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline and os.path.getmtime(report_file) == first_time:
        time.sleep(0.1)
    time.sleep(0.3)
    process.send_signal(signal.SIGTERM)
last_line = ""
for line in process.stdout:
    last_line = line.strip() or last_line
    if match := re.search(r"phase ((gap|w)(\d+)|warm1):", line):
        pids = pids or list_nodes()
        samples[match[1]] = take_sample()
        if match[1] == "w0" and args.hook:
            subprocess.Popen(args.hook, shell=True, env=os.environ | {"PIDS": " ".join(pids)})
        if match[2] == "gap":
            if int(match[3]) < len(order):
                write_knobs(order[int(match[3])])
            elif not args.check:
                threading.Thread(target=stop_when_saved, daemon=True).start()
process.wait()
try:
    report = json.load(open(report_file))
except (OSError, ValueError):
    sys.exit(last_line)
rows = defaultdict(list)
GROUPS = ["cl", "core", "wr", "gc", "jit", "etc"]
for index, variant in enumerate(order):
    start, end, phase = samples[f"w{index}"], samples[f"gap{index + 1}"], report["phases"][index]
    seconds = end["time"] - start["time"]
    count = seconds * find_rate(variant)
    row = {g: (end[g] - start[g]) / 1000 / count for g in GROUPS}
    row |= {"cpu": sum(row.values()), "p50": phase["append_ms"]["p50"], "p99": phase["append_ms"]["p99"], "dl": (phase.get("delivery_ms") or {}).get("p99") or 0,
            "amp": (end["disk"] - start["disk"]) / count / 3 / 1024, "steal": (end["steal"] - start["steal"]) / 100 / seconds, "gen": phase["generator_delay_ms"]["p99"], "rc": phase["reconfigurations"]}
    row |= {"n" + g: (end["n" + g] - start["n" + g]) / seconds / len(pids) / 1000 for g in ("cl", "core", "wr")}
    rows[variant].append(row)
for variant, runs in rows.items():
    mean = {key: statistics.median(run[key] for run in runs) for key in runs[0]}
    def join(key: str, digits: int) -> str:
        return "/".join(f"{run[key]:.{digits}f}" for run in runs)
    print(f"{args.label} {variant}: cpu {join('cpu', 0)} ({' '.join(f'{mean[g]:.1f}' for g in GROUPS)}) p50 {join('p50', 1)} p99 {join('p99', 0 if mean['p99'] > 9 else 1)} dl {mean['dl']:.0f} g {mean['gen']:.0f}"
          f" sw {mean['ncl']:.1f} {mean['ncore']:.1f} {mean['nwr']:.1f} amp {mean['amp']:.1f} st {mean['steal']:.1f} rc {sum(run['rc'] for run in runs)}")
if args.check:
    print(last_line[:60])
subprocess.run(["rm", "-rf", directory])
