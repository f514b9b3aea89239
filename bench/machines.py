#!/usr/bin/env python3
"""Runs scenarios on several machines. Start it on each, with the same arguments but for --host:

    bench/machines.py --host $(hostname) --layout layout.json --work /data/run --out results reference frozen

Each scenario gets a new network. The load starts a few seconds after the last machine is ready, and the first reader's
machine then gathers everybody's results in --out, checks the history, and prints what judge.py makes of it.
However badly a run goes, it ends by its scenario's `limit_s`. layout.py says what a layout is, and scenarios.py what
can be run. Needs Linux, ss, tar and zstd.
"""

import argparse
import http.client
import json
import math
import os
import re
import select
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import scenarios
import series
import usage
from layout import Layout, speed
from meeting import Venue, Visitor
from scenarios import SAVING_S, TILLS_S

#: How long the nodes get to be ready. A run goes on without those that are not, and its report names them.
READY_S = 15
LOG_TAIL_BYTES = 30_000
#: Gateways' certificates are self-signed.
OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
)


def get(url):
    with suppress(OSError, http.client.HTTPException), OPENER.open(url, timeout=1) as answer:
        return answer.read()


def processor_ticks():
    """This machine's ticks so far: all of them, the idle ones, and those that its hypervisor took."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks), ticks[3] + ticks[4], ticks[7]


def losses():
    """This machine's packets so far that TCP has sent again, its timeouts, and the packets that its interfaces have dropped."""
    rows = [line.split() for name in ("snmp", "netstat") for line in Path("/proc/net", name).read_text().splitlines()]
    counts = {name: value for names, values in zip(rows[::2], rows[1::2]) for name, value in zip(names, values)}
    dropped = sum(int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/?x_dropped"))
    return {"resent": int(counts["RetransSegs"]), "timeouts": int(counts["TCPTimeouts"]), "dropped": dropped}


class Abandoned(Exception):
    """Every machine has heard that the run cannot begin."""


def traffic():
    """For each node on this machine, the bytes sent and received on those of its connections that are still open."""
    listing = subprocess.run(["timeout", "3", "ss", "-tinpHO"], capture_output=True, text=True, check=False).stdout
    by_pid, by_node = {}, {}
    for line in listing.splitlines():
        if pid := re.search(r"pid=(\d+)", line):
            counts = by_pid.setdefault(pid[1], {"acked": 0, "received": 0})
            for direction, count in re.findall(r"bytes_(acked|received):(\d+)", line):
                counts[direction] += int(count)
    for pid, counts in by_pid.items():
        with suppress(OSError):
            if node := re.search(r"config/(\w+-\d+)\.toml", Path(f"/proc/{pid}/cmdline").read_text()):
                by_node[node[1]] = [counts["acked"], counts["received"]]
    return by_node


class Run:
    """One machine's part in one scenario."""

    def __init__(self, args, layout, text, seed):
        self.args, self.layout, self.host, self.text, self.seed = args, layout, args.host, text, seed
        self.scenario = scenarios.parse(text, layout.validators, len(layout.gateways))
        self.name = f"{time.strftime('%H%M%S', time.gmtime(seed))}-{self.scenario.name}"
        self.recorders = layout.recorders if self.scenario.record else []
        self.visitor = Visitor(self.host, layout.readers[0], args.port)
        self.folder = args.work / "run"
        self.net, self.results = self.folder / "net", self.folder / "results"
        # Not among the results, since at 150 validators these receipts take tens of megabytes.
        self.own_rivals, self.rivals = self.folder / "own-rivals", self.folder / "rivals"
        self.processes, self.notes, self.placed, self.start = {}, {}, {}, 0
        #: How many payments this machine's archive had confirmed before the load.
        self.funding = 0
        #: Processes that no longer need the network, and so go on beside the next run.
        self.lingering = []

    def lab(self, command, *options):
        """Starts one of the lab's commands."""
        program = Path(self.scenario.programs or self.args.programs) / "tallyline-lab"
        trust = {"SSL_CERT_FILE": str(self.net / "keys" / "authority.pem")} if self.scenario.real else {}
        return self.spawn(command, [program, command, *options], env=os.environ | (trust if command != "plan" else {}))

    def spawn(self, name, command, env=None):
        with open(self.results / f"{name}-{self.host}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, env=env
            )
        return self.processes[name]

    def start_recorder(self):
        scenario, place = self.scenario, self.layout.recorders.index(self.host)
        options = [f"--network={self.net}/network.toml", f"--bin={scenario.programs or self.args.programs}"]
        options += [f"--out={self.args.out / self.name}-record/{self.host}", f"--seed={self.seed}"]
        if place:
            # Faults strike the lowest indexes, and the even and the odd ones in different ways.
            options += [f"--reader={self.host}", f"--log={place - 1}", f"--log={scenario.validators - place}"]
            if scenario.banks:
                # The funding takes too long to audit beside the load.
                options.append(f"--audit-archive={place % len(self.layout.archives)}")
            else:
                # One audit is of a cut before any fault, and one of a cut just after the early faults have struck.
                options.append(f"--audit-at-s={2 if place % 2 else scenarios.EARLY_S + 1}")
            # A small load leaves the reader enough, and an audit that gave way to strangers would miss its handshakes' time.
            options += ["--nice=0"] * (scenario.rate < 1000)
        else:
            options += [f"--faults={self.folder}/faults.json", f"--seconds={scenario.seconds}"]
            options += [f"--patience-s={scenario.patience_s}", *["--bank=0"] * bool(scenario.banks)]
        options.append(f"--overtime-s={scenario.overtime_s}")
        path = os.pathsep.join([str(Path(__file__).resolve().parents[1]), os.environ.get("PYTHONPATH", "")])
        command = [sys.executable, "-P", "-m", "blackbox", "beside", *options]
        self.spawn("record", command, env=os.environ | {"PYTHONPATH": path})

    def next_line(self, command, deadline):
        """The command's next line, if it prints one by then."""
        output = self.processes[command].stdout
        return output.readline() if select.select([output], [], [], max(0, deadline - time.time()))[0] else ""

    def says(self, command, word, deadline):
        """Whether the command prints that line by then. Earlier ones, which came too late, are passed over."""
        return any(line.strip() == word for line in iter(lambda: self.next_line(command, deadline), ""))

    def tell(self, command, number):
        with suppress(KeyError, OSError):
            print(number, file=self.processes[command].stdin, flush=True)

    def wait(self, command, until):
        """Whether the command has ended by then."""
        with suppress(subprocess.TimeoutExpired):
            if self.processes[command].poll() is None:
                self.processes[command].communicate(timeout=max(0.01, until - time.time()))
        return self.processes[command].poll() is not None

    def meet(self, stage, value, needed, patience_s):
        meeting = self.visitor.meet(f"{self.name}/{stage}", value, needed, patience_s)
        if meeting["missing"]:
            self.notes[f"missing_at_{stage}"] = meeting["missing"]
        if self.host == self.layout.readers[0]:
            missing = [f"without {len(meeting['missing'])}:", *meeting["missing"][:8]] if meeting["missing"] else []
            print(f"{self.name}: {stage} after {meeting['time'] - self.seed:.0f} s", *missing, file=sys.stderr, flush=True)
        return meeting

    def saving(self, command):
        return f"--save={self.results}/{command}-{self.host}.json"

    def recording(self):
        one_in = max(1, round(self.scenario.rate * self.scenario.seconds / self.scenario.kept))
        return [f"--network={self.net}/network.toml", f"--history={self.results}", f"--sample={one_in}"]

    def workload(self):
        scenario = self.scenario
        built_in = [f"--rate={scenario.rate}", f"--seconds={scenario.seconds}", f"--wallets={scenario.payers}"]
        source = [f"--trace={scenario.trace}"] if scenario.trace else built_in
        return [*source, *scenario.load]

    def plan(self, speeds):
        scenario = self.scenario
        shutil.rmtree(self.folder, ignore_errors=True)
        self.results.mkdir(parents=True)
        self.rivals.mkdir()
        (self.folder / "faults.json").write_text(json.dumps(scenario.faults))
        # New keys, so that what is left of the last network on a slower machine cannot join this one.
        options = [f"--dir={self.net}", f"--seed={self.seed}", f"--base-port={self.args.port + 1}", "--json"]
        options += [f"--validators={scenario.validators}", f"--gateways={scenario.gateways}"]
        options += [f"--archives={len(self.layout.archives)}", *(f"--set={setting}" for setting in scenario.set)]
        options += [f"--banks={scenario.banks}", f"--deliveries={len(self.layout.deliveries)}"] * bool(scenario.banks)
        options += ["--tls"] * scenario.tls + ["--real-clients"] * scenario.real
        printed, _ = self.lab("plan", *options, *self.layout.plan_options(scenario, speeds)).communicate()
        if not printed:
            sys.exit((self.results / f"plan-{self.host}.log").read_text())
        self.placed = json.loads(printed)["hosts"]

    def start_nodes(self):
        if self.host in self.placed:
            options = [f"--dir={self.net}", f"--host={self.host}", f"--faults={self.folder}/faults.json"]
            options += [f"--history={self.results}", self.saving("host"), "--kill-at-end"]
            self.lab("host", *options, *self.scenario.host)

    def fund(self):
        """Lets the shards have their accounts funded and their tills opened. Settlement keeps up with that."""
        deadline = time.time() + self.scenario.funding_s
        if self.host in self.layout.loads:
            self.start_load("--start-when-told")
        if self.host in self.layout.books:
            while get(self.url("archive-0") + "/ready") is None and time.time() < deadline:
                time.sleep(0.5)
            self.lab("books", f"--dir={self.net}", self.saving("books"))
        if self.host in self.layout.loads and not self.next_line("load", deadline):
            self.notes["load_not_ready"] = True
        self.agree("funded", "load_not_ready" not in self.notes)

    def count_funding(self, deadline):
        """This machine's archive has all of it once its count stands still."""
        while (archived := self.archived()) != self.funding or not archived:
            self.funding = max(self.funding, archived)
            if time.time() > deadline:
                self.notes["archive_not_ready"] = True
                return
            time.sleep(1)

    def agree(self, stage, is_ready):
        """Ends the run on every machine if some shard is not ready."""
        log = self.results / f"load-{self.host}.log"
        trouble = None if is_ready else f"{self.host}'s shard is not {stage}: {log.read_text()[-500:]}"
        met = self.meet(stage, trouble, self.layout.loads, self.scenario.funding_s + 10)
        for trouble in filter(None, met["values"].values()):
            raise Abandoned(trouble)

    def start_load(self, start):
        scenario, loads = self.scenario, self.layout.loads
        options = [start, f"--shard={loads.index(self.host)}/{len(loads)}", f"--patience-s={scenario.patience_s}"]
        options.append(f"--presign={math.ceil(scenario.rate / len(loads) * scenario.signed_s)}")
        options.append(f"--save-rivals={self.own_rivals}")
        if scenario.banks:
            options.append("--real-clients" if scenario.real else "--whole-scheme")
            options += [f"--tills={scenario.tills}", f"--save-books={self.folder}/books"]
        self.lab("load", *self.recording(), *self.workload(), self.saving("load"), *options)

    def get_ready(self):
        """Starts this machine's nodes and reader, and agrees with the others on when the load begins."""
        self.start_nodes()
        if self.host in self.recorders[1:]:
            self.start_recorder()
        if self.scenario.banks:
            self.fund()
        if self.host in self.layout.readers:
            options = ["--until-told", f"--rivals={self.rivals}", f"--faults={self.folder}/faults.json"]
            self.lab("watch", *self.recording(), f"--name={self.host}", self.saving("watch"), *options)
        if self.host in self.recorders[:1]:
            self.start_recorder()
        # Readers and archives may first have to catch up with the funding.
        ready_s = READY_S * (3 if self.scenario.banks else 1)
        deadline = time.time() + ready_s
        if self.scenario.banks and self.host in self.layout.archives:
            self.count_funding(deadline)
        for command in {"host", "watch", "record", "books"} & set(self.processes):
            if not self.next_line(command, deadline):
                self.notes[f"{command}_not_ready"] = True
        met = self.meet("ready", None, self.layout.everyone, ready_s + 10)
        self.start = math.ceil(met["time"] + self.scenario.lead_s)
        self.tell("host", self.start)
        self.tell("record", self.start)

    def pay(self):
        """Starts whatever of the load is this machine's, and saves what it needs to go on after losing power."""
        scenario, loads = self.scenario, self.layout.loads
        if scenario.banks:
            self.tell("load", self.start)
        elif self.host in loads:
            self.start_load(f"--start-at={self.start}")
        if scenario.flood and self.host == self.layout.attackers[0]:
            options = [f"--dir={self.net}", f"--kind={scenario.flood}", f"--start-at={self.start}"]
            self.lab("flood", *options, *self.workload(), self.saving("flood"))
        state = {"text": self.text, "seed": self.seed, "start": self.start, "placed": self.placed, "funding": self.funding}
        (self.folder / "state.json").write_text(json.dumps(state))
        threading.Thread(target=self.meter, daemon=True).start()
        if scenario.quorum_at_s:
            threading.Thread(target=self.meter_each_second, daemon=True).start()
        subprocess.run(["sync", "--file-system", self.folder], check=True)
        if scenario.reader_pause_s and self.host == self.layout.readers[-1]:
            self.pause_reader()
        if scenario.step_ms:
            self.step_clock()

    def meter(self):
        time.sleep(max(0, self.start - 1 - time.time()))
        for node in self.placed.get(self.host, []):
            (self.results / f"{node}.before").write_bytes(get(self.url(node) + "/metrics") or b"")
        time.sleep(max(0, self.start - time.time()))
        before, lost, used = processor_ticks(), losses(), usage.read()
        time.sleep(self.scenario.seconds - 0.5)
        total, idle, stolen = (now - then for now, then in zip(processor_ticks(), before))
        self.notes.update(busy=round(1 - idle / total, 2), stolen=round(stolen / total, 2))
        (self.results / f"{self.host}.usage").write_text(json.dumps(usage.between(used, usage.read())))
        self.notes["lost"] = {name: count - lost[name] for name, count in losses().items() if count > lost[name]}

    def meter_each_second(self):
        urls = {node: self.url(node) for node in self.placed.get(self.host, []) if node.startswith(series.ROLES)}
        with suppress(OSError), open(self.results / f"{self.host}.series", "w", buffering=1) as file:
            for at_s in range(int(self.scenario.seconds + self.scenario.patience_s)):
                time.sleep(max(0, self.start + at_s - time.time()))
                machine = dict(zip(("ticks", "idle", "stolen"), processor_ticks())) | losses()
                nodes = {node: series.chosen(get(url + "/metrics") or b"") for node, url in urls.items()}
                print(json.dumps({"machine": machine, "nodes": nodes, "pays": self.host in self.layout.loads}), file=file)

    def pause_reader(self):
        time.sleep(max(0, self.start + scenarios.EARLY_S - time.time()))
        self.processes["watch"].send_signal(signal.SIGSTOP)
        time.sleep(self.scenario.reader_pause_s)
        self.processes["watch"].send_signal(signal.SIGCONT)

    def step_clock(self):
        indexes = [int(node.split("-")[1]) for node in self.placed.get(self.host, []) if node.startswith("validator")]
        if indexes and max(indexes) < self.scenario.f:
            step_s = self.scenario.step_ms / 1000 * (1 if indexes[0] < self.scenario.f / 2 else -1)
            self.notes["stepped_s"] = step_s
            time.sleep(self.start + scenarios.AT_S - time.time())
            time.clock_settime(time.CLOCK_REALTIME, time.time() + step_s)
            try:
                time.sleep(scenarios.FOR_S)
            finally:
                time.clock_settime(time.CLOCK_REALTIME, time.time() - step_s)

    def finish(self):
        """Waits for the shards, then for readers and archives to catch up with them, and ends the network."""
        scenario, receipts = self.scenario, 0
        paid_by = self.start + scenario.seconds + scenario.patience_s + SAVING_S + TILLS_S * bool(scenario.banks)
        for command in {"load", "flood"} & set(self.processes):
            if not self.wait(command, paid_by):
                self.notes[f"missing_{command}"] = True
                # A shard that only waits for its tills then saves what they have.
                self.processes[command].terminate()
                self.wait(command, paid_by + SAVING_S)
        with suppress(FileNotFoundError):
            saved = json.loads((self.results / f"load-{self.host}.json").read_text())
            receipts = saved["paid"]["tally"]["honest_confirmed"]
            if scenario.hides_votes:
                self.visitor.offer(f"{self.name}-rivals", self.own_rivals.read_bytes())
            if scenario.banks:
                self.visitor.offer(f"{self.name}-books", (self.folder / "books").read_bytes())
        if self.host in self.recorders[:1]:
            self.says("record", "paid", paid_by)
        payers = self.layout.loads + self.layout.attackers + self.recorders[:1]
        paid = self.meet("paid", receipts, payers, paid_by + SAVING_S + 1 - time.time())
        self.tell("record", math.ceil(paid["time"]))
        receipts, read_by = sum(paid["values"].values()), time.time() + scenario.catch_up_s
        self.notes["traffic"] = traffic() if self.host in self.placed else {}
        if "watch" in self.processes:
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(self.take_rivals, self.layout.loads))
        self.tell("watch", receipts)
        if scenario.banks and self.host in self.layout.books + self.recorders[:1]:
            self.close_books(read_by - scenarios.BOOKS_S / 3)
        if self.host in self.layout.archives:
            self.await_archive(receipts, read_by)
        if "watch" in self.processes and not self.wait("watch", read_by):
            self.notes["reader_cut_short"] = True
            self.processes["watch"].terminate()
            self.wait("watch", read_by + SAVING_S)
        if self.host in self.recorders[1:] and self.says("record", "read", read_by):
            self.lingering.append(self.processes.pop("record"))
        if "record" in self.processes and not self.wait("record", read_by):
            self.notes["record_cut_short"] = True
            self.processes["record"].terminate()
            self.wait("record", read_by + SAVING_S)
        if "books" in self.processes and not self.wait("books", read_by):
            self.notes["missing_books"] = True
        self.await_followers(read_by + SAVING_S + 1 - time.time())
        self.keep_all_last_words()
        self.stop()

    def close_books(self, deadline):
        """Gives the bookkeeper the shards' sums, once the recorder's customers have emptied their accounts."""
        if self.host in self.recorders[:1]:
            self.wait("record", deadline)
        self.meet("emptied", None, self.recorders[:1], deadline - time.time())
        if "books" in self.processes:
            books = [json.loads(self.visitor.take(f"{self.name}-books", host) or "{}") for host in self.layout.loads]
            self.tell("books", json.dumps(books))

    def await_followers(self, patience_s):
        self.meet("read", None, self.layout.readers + self.layout.archives + self.layout.books + self.recorders, patience_s)

    def take_rivals(self, host):
        """Fetches a shard's receipts of double spends, in which a liar may have a vote that it put in no log."""
        if receipts := self.visitor.take(f"{self.name}-rivals", host):
            (self.rivals / host).write_bytes(receipts)

    def url(self, node):
        config = (self.net / "config" / f"{node}.toml").read_text()
        port = config.split("[http]")[1].split('"')[1].split(":")[1]
        host = next(host for host, nodes in self.placed.items() if node in nodes)
        return f"{'https' if '[http.tls]' in config else 'http'}://{host}:{port}"

    def archived(self):
        """How many payments this machine's archive has confirmed."""
        status = get(self.url(f"archive-{self.layout.archives.index(self.host)}") + "/v1/status")
        return json.loads(status or "{}").get("confirmed", 0)

    def await_archive(self, receipts, until):
        index, began, confirmed = self.layout.archives.index(self.host), time.monotonic(), 0
        while confirmed < receipts and time.time() < until:
            time.sleep(0.1)
            confirmed = max(confirmed, self.archived() - self.funding)
        archived = {"index": index, "confirmed": confirmed, "after_load_ms": int((time.monotonic() - began) * 1000)}
        (self.results / f"archive-{self.host}.json").write_text(json.dumps({"archived": archived}))

    def keep_all_last_words(self):
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.keep_last_words, self.placed.get(self.host, [])))

    def keep_last_words(self, node):
        (self.results / f"{node}.metrics").write_bytes(get(self.url(node) + "/metrics") or b"")
        with suppress(FileNotFoundError):
            (self.results / f"{node}.log").write_bytes((self.net / "logs" / f"{node}.log").read_bytes()[-LOG_TAIL_BYTES:])

    def stop(self):
        for command, process in self.processes.items():
            if command == "host":
                process.terminate()
                with suppress(subprocess.TimeoutExpired):
                    process.wait(SAVING_S)
            process.kill()
            process.wait()

    def hand_in(self):
        """Leaves the results with the first reader's machine, and returns a seed for the next run."""
        counts = {"readers": len(self.layout.readers), "shards": len(self.layout.loads), "hosts": len(self.layout.everyone)}
        scenario = {**vars(self.scenario), "text": self.text, **counts}
        notes = {"scenario": scenario, "nodes": self.placed.get(self.host, []), **self.notes}
        (self.results / f"{self.host}.notes").write_text(json.dumps(notes))
        packed = subprocess.run(["tar", "-c", "--zstd", "-C", self.results, "."], check=False, stdout=subprocess.PIPE)
        # The report then says that a part is missing.
        with suppress(TimeoutError):
            self.visitor.leave(self.name, packed.stdout)
        shutil.rmtree(self.folder, ignore_errors=True)
        return int(self.meet("done", None, self.layout.everyone, 15)["time"])


def check(args, layout, texts):
    for scenario in (scenarios.parse(text, layout.validators, len(layout.gateways)) for text in texts):
        if scenario.step_ms and not args.may_step_clock:
            sys.exit(f"{scenario.name} sets the machines' clocks, and needs --may-step-clock")
        if scenario.banks and not (layout.banks and layout.deliveries and layout.archives and len(layout.books) == 1):
            sys.exit("the whole scheme needs a layout with banks, deliveries, archives and one machine for the books")
        if scenario.real and scenario.record:
            sys.exit("the recorders have no passes, and so cannot use the closed network of real clients")
        if scenario.flood and not layout.attackers:
            sys.exit(f"{scenario.name} needs a layout with attackers")
        if scenario.record and (len(layout.recorders) < 2 or not layout.archives):
            sys.exit("record=1 needs a layout with an archive and at least two recorders")
        if scenario.record and scenario.banks and (len(layout.recorders) < 3 or len(layout.archives) < 2):
            sys.exit("a record of the whole scheme needs a layout with at least two archives and three recorders")


def begin(args, layout):
    """Meets the other machines, and returns a seed for the first run and everybody's speed."""
    # Measured once, so that every run on these machines has the same placement.
    remembered = args.work / "speed"
    if not remembered.exists():
        remembered.write_text(str(speed()))
    visitor = Visitor(args.host, layout.readers[0], args.port)
    mine = {"speed": float(remembered.read_text()), "began": time.time()}
    # The venue of earlier runs may not have ended yet, and would give the answer that it gave then.
    while (met := visitor.meet("begin", mine, layout.everyone, 20))["values"].get(args.host, mine) != mine:
        time.sleep(0.2)
    if met["missing"]:
        sys.exit(f"these machines did not come: {' '.join(met['missing'])}")
    seed, speeds = int(met["time"]), {host: value["speed"] for host, value in met["values"].items()}
    slowest = sorted(layout.relative_speeds(speeds).items(), key=lambda pair: pair[1])[:8]
    print("slowest validator machines:", *(f"{host}={value}" for host, value in slowest), flush=True)
    return seed, speeds


def run_one(args, layout, text, seed, speeds):
    """Returns a seed for the next run, and the processes that are still auditing or judging this one."""
    run = Run(args, layout, text, seed)
    try:
        run.plan(speeds)
        run.get_ready()
        if run.scenario.name == "outside":
            print(f"{run.name} starts at {run.start}", flush=True)
        run.pay()
        run.finish()
    except Abandoned as error:
        run.notes["missing_the_end"] = str(error)
        run.keep_all_last_words()
    except Exception:
        run.notes["missing_the_end"] = traceback.format_exc()[-600:]
        # Its nodes serve on until the others have ended, and it must not begin the next run alone.
        with suppress(TimeoutError):
            run.await_followers(run.scenario.limit_s + (run.start - time.time() if run.start else run.scenario.funding_s))
        run.keep_all_last_words()
    finally:
        run.stop()
    seed = run.hand_in()
    if args.host != layout.readers[0]:
        return seed, run.lingering
    # In a process of its own, so that it neither delays nor ends the runs that follow.
    command = ["nice", sys.executable, Path(__file__).with_name("judge.py"), run.scenario.programs or args.programs]
    return seed, [*run.lingering, subprocess.Popen([*command, args.out / run.name])]


def run_all(args, layout):
    check(args, layout, args.scenarios)
    (seed, speeds), lingering = begin(args, layout), []
    for text in args.scenarios:
        seed, processes = run_one(args, layout, text, seed, speeds)
        lingering += processes
    for process in lingering:
        process.wait()


def resume(args, layout):
    state = json.loads((args.work / "run" / "state.json").read_text())
    run = Run(args, layout, state["text"], state["seed"])
    run.start, run.placed, run.funding = state["start"], state["placed"], state["funding"]
    run.notes["resumed_at_s"] = round(time.time() - run.start, 2)
    try:
        run.start_nodes()
        run.tell("host", run.start)
        run.finish()
    finally:
        run.stop()
    run.hand_in()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*")
    parser.add_argument("--host", required=True, help="this machine's name in the layout")
    parser.add_argument("--layout", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True, help="a folder for the nodes' data")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the results")
    parser.add_argument("--programs", default="target/release", help="the folder of tallyline and tallyline-lab")
    parser.add_argument("--port", type=int, default=6999, help="where the machines meet; nodes take the ports above")
    parser.add_argument("--may-step-clock", action="store_true", help="let a scenario set this machine's clock")
    parser.add_argument("--resume", action="store_true", help="finish the run in which this machine lost power")
    args = parser.parse_args()
    layout = Layout(args.layout)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    os.makedirs(args.work, exist_ok=True)
    if args.host == layout.readers[0]:
        Venue(args.port, args.out)
    if args.host in layout.everyone:
        (resume if args.resume else run_all)(args, layout)
    if args.host == layout.readers[0]:
        # The others may not have heard yet that the last meeting is over.
        time.sleep(1)


if __name__ == "__main__":
    main()
