#!/usr/bin/env python3
"""Loads real agents' filters with the OP Stack's single calls, and checks every answer.

    filter-calls.py BIN DIR PROGRAM:RATE ...

BIN has belay and meridian, and each PROGRAM is a build of belay in it. The agent gets one of the first eight cores that
this script may use, the calls' generator three, and a network with one validator the other four. The filter needs its
node's blocks to pass through engine.listen, so the script stands for the sequencer and for the node's Engine API.
"""
import http.server, json, os, shutil, subprocess, sys, threading, time, urllib.request

bin, folder, *runs = sys.argv[1:]
cores, host = sorted(os.sched_getaffinity(0)), "127.77.%d.1" % (os.getpid() % 250)
workload = os.path.join(os.path.dirname(__file__), "../../workloads/capacity.yaml")


def start(on, *command, **options):
    return subprocess.Popen(["taskset", "-c", ",".join(map(str, on)), *command], **options)


def post(url, body):
    return urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=2).read()


def call(url, method, *params):
    return json.loads(post(url, json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()))


class Engine(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        valid = {"jsonrpc": "2.0", "id": 1, "result": {"payloadStatus": {"status": "VALID"}}}
        reply = json.dumps(valid).encode() if b"engine_" in body else post(node, body)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass


def sequence():
    while not time.sleep(0.5):
        try:
            head = call(node, "eth_getBlockByNumber", "latest", False)["result"]["hash"]
            call(f"http://{host}:9659", "engine_forkchoiceUpdatedV3", {"headBlockHash": head})
        except OSError:
            pass  # The agent is restarting.


def cpu_seconds(process):
    return sum(map(int, open(f"/proc/{process.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


shutil.rmtree(folder, ignore_errors=True)
os.makedirs(folder)
net = folder + "/network"
halved = open(workload).read().replace("messages_per_second: 40000", "messages_per_second: 20000").replace("330s", "900s")
open(folder + "/workload.yaml", "w").write(halved)
network = start(cores[4:8], bin + "/meridian", "run", folder + "/workload.yaml", "--out", net, stdout=subprocess.DEVNULL)
try:
    issue = [bin + "/belay", "keys", "issue", "agent", "--chain", "901", "--config", net + "/nodes/validator-0/belay.yaml"]
    while not os.path.exists(net + "/endpoints.json") or not (key := subprocess.run(issue, capture_output=True).stdout):
        assert network.poll() is None
        time.sleep(0.3)
    endpoints = json.load(open(net + "/endpoints.json"))
    node = endpoints["chains"][0]["rpc"]
    open(folder + "/secret", "w").write("01" * 32)
    open(folder + "/agent.yaml", "w").write(json.dumps({
        "chain": 901, "block_time": "2s", "node": node, "filter": {"listen": host + ":9658"},
        "belay": {"urls": [endpoints["validators"][0]["rpc"]], "key": key.decode().strip()},
        "engine": {"url": f"http://{host}:8551", "jwt_secret_file": "secret", "listen": host + ":9659"}}))
    endpoints["validators"].append({"name": "agent", "rpc": f"http://{host}:9658"})
    json.dump(endpoints, open(net + "/endpoints.json", "w"))
    for serve in http.server.HTTPServer((host, 8551), Engine).serve_forever, sequence:
        threading.Thread(target=serve, daemon=True).start()
    time.sleep(4)
    for run in runs:
        program, rate = run.split(":")
        agent = start(cores[:1], f"{bin}/{program}", "agent", "--config", folder + "/agent.yaml", stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            before = cpu_seconds(agent)
            load = start(cores[1:4], bin + "/meridian", "capacity", "--dir", net, "--validator", "agent",
                         "--connections", "512", "--rates", rate, stdout=subprocess.PIPE, text=True)
            steps = [line.split("; cores")[0] for line in load.stdout if "p99" in line and "in a row" not in line]
            micros = 1e6 * (cpu_seconds(agent) - before) / (3 * 6 * float(rate))  # Three steps offer it for 6 s each.
            print(f"== {run}: {micros:.1f} us of the agent's core for each call offered", *steps, sep="\n", flush=True)
        finally:
            agent.kill()
            agent.wait()
finally:
    network.terminate()
    network.wait()
