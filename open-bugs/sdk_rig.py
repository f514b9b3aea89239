"""What the scripts about the TypeScript SDK share: till_rig.py's network, and a Node program that uses the built SDK of PROJECT
(`npm ci && npm run build --workspace sdk/typescript`). It uses 100 ports."""

import glob
import re

from till_rig import *

PROJECT = Path(os.environ["PROJECT"]).resolve()
PROGRAM = """
import { createInterface } from "node:readline";
import * as fs from "node:fs";
const dist = process.argv[2];
Object.assign(globalThis, await import(`${dist}/index.js`), await import(`${dist}/journal/file.js`), { fs });
globalThis.within = (seconds) => ({ signal: AbortSignal.timeout(seconds * 1000) });
const plain = (_, it) => (typeof it === "bigint" ? Number(it) : it instanceof Uint8Array ? Buffer.from(it).toString("hex") : it);
for await (const line of createInterface({ input: process.stdin })) {
  const { number, code, values } = JSON.parse(line);
  const answer = (it) => console.log(JSON.stringify({ number, ...it }, plain));
  (async () => new (async () => {}).constructor(...Object.keys(values), `return (${code})`)(...Object.values(values)))().then(
    (value) => answer({ value: value?.toJSON ? { ...value } : value }),
    (error) => answer({ error: typeof error?.code === "string" ? error.code : error?.name, message: error?.message, id: error?.id, retry: error?.retry }),
  );
}
"""


class App:
    """A Node process with the SDK's exports as globals. `clock` sets its time of day so many seconds ahead, with libfaketime."""

    def __init__(self, file, clock=0):
        need((dist := PROJECT / "sdk/typescript/dist").exists(), "the SDK is not built")
        (DIR / "app.mjs").exists() or (DIR / "app.mjs").write_text(PROGRAM)
        env = dict(os.environ)
        if clock:
            library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "no libfaketime")[0]
            env |= {
                "LD_PRELOAD": library,
                "FAKETIME": f"{clock:+d}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
            }
        self.kid = spawn(
            ["node", DIR / "app.mjs", dist.as_uri()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env
        )
        self.answers, self.numbers = {}, itertools.count()
        threading.Thread(
            target=lambda: [
                self.answers.update({(it := json.loads(line)).pop("number"): it})
                for line in self.kid.stdout
                if line.endswith("\n")
            ],
            daemon=True,
        ).start()
        self.must("void (globalThis.network = Network.fromToml(text))", text=Path(file).read_text())

    def begin(self, code, **values):
        """Starts on an expression, and returns a function that waits for its `value`, or its `error`."""
        number = next(self.numbers)
        (
            self.kid.stdin.write(json.dumps({"number": number, "code": code, "values": values}, default=str) + "\n"),
            self.kid.stdin.flush(),
        )

        def wait(seconds=90):
            until(lambda: number in self.answers or self.kid.poll() is not None, seconds, 0.005)
            return self.answers.get(number, {"error": "no answer" if self.kid.poll() is None else "the process ended"})

        return wait

    def ask(self, code, **values):
        return self.begin(code, **values)()

    def must(self, code, **values):
        need("error" not in (answer := self.ask(code, **values)), f"{code}: {answer}")
        return answer.get("value")

    def wallet(self, owner, journal):
        """Opens `wallet`, with the key and the account of a rig's Wallet."""
        seed = tomllib.loads((owner.dir / "key.toml").read_text())["secret"]
        code = "void (globalThis.wallet = await Wallet.open({ network, key: new SecretKey(seed), account, journal: await FileJournal.open(path) }))"
        return self.must(code, seed=seed, account=owner.account, path=DIR / journal / "wallet") or self

    def till(self, owner, journal, terminal=None):
        """Opens `till`: with the wallet, or as a terminal with what `secrets` gave."""
        code = "void (globalThis.till = await Till.open({ network, account, ...(terminal ?? { wallet }), journal: await FileJournal.open(path) }))"
        return self.must(code, account=owner.account, path=DIR / journal / "till", terminal=terminal) or self

    def secrets(self):
        return self.must("{ requestSecret: await wallet.requestSecret(), warrant: wallet.warrant() }")

    def takings(self, count, seconds=10):
        code = "till.next(within(seconds)).then(({ id, disposition, returned }) => ({ id, disposition, returned }))"
        return list(itertools.takewhile(bool, (self.ask(code, seconds=seconds).get("value") for _ in range(count))))

    def close(self):
        self.must("void (await globalThis.till?.close(), await globalThis.wallet?.close())"), self.kill()

    def kill(self):
        self.kid.kill(), self.kid.wait()


class Line:
    """A loopback line to a port, which can be cut and mended."""

    def __init__(self, port, target):
        self.address, self.is_cut, self.links = f"127.0.0.1:{port}", False, []
        listener, begin = (
            socket.create_server(("127.0.0.1", port)),
            lambda *it: threading.Thread(target=it[0], args=it[1:], daemon=True).start(),
        )

        def carry(source, sink):
            try:
                while data := source.recv(1 << 16):
                    sink.sendall(data)
            except OSError:
                pass
            self.hang_up([source, sink])

        def join(near):
            try:
                need(not self.is_cut, "cut")
                far = socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2])))
            except (OSError, RuntimeError):
                return near.close()
            [it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for it in (near, far)]
            self.links += [near, far]
            begin(carry, near, far), begin(carry, far, near)

        begin(lambda: [begin(join, listener.accept()[0]) for _ in range(100000)])

    def hang_up(self, links):
        for link in links:
            try:
                link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut, links, self.links = True, self.links, []
        self.hang_up(links)

    def mend(self):
        self.is_cut = False


LINE_PORTS = itertools.count(BASE + 74)


def behind_lines(net, name, addresses):
    """A network file in which each of these addresses is reached by a Line, and those lines."""
    text, lines = net.file.read_text(), [Line(next(LINE_PORTS), it) for it in addresses]
    for address, line in zip(addresses, lines):
        text = text.replace(address.removeprefix("http://") + '"', line.address + '"')
    (file := DIR / f"{name}.toml").write_text(text)
    return file, lines


def served(net):
    """The addresses that the SDK calls."""
    return [it.http for it in net.gateways + net.archives + net.delivery + net.banks]


def new_key(owner):
    """The steps of "A lost or stolen key" in docs/operations.md."""
    owner.dir = DIR / f"{owner.dir.name}-new"
    need(until(lambda: owner.order("/frozen")[0] == 200, 30), "no freeze")
    key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
    need(until(lambda: owner.order("/signer", {"key": key})[0] == 200, 30), "no new key")
    need(
        until(
            lambda: (
                call(f"{owner.bank.http}/v1/accounts/{owner.account}/frozen", "DELETE", token=owner.bank.token)[0]
                == 200
            ),
            30,
        ),
        "still frozen",
    )
