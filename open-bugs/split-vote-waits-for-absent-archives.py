"""A split vote ends a second later for each archive that is down and comes before a live one, so five neighbours break the 5 s.

The network lists 15 archives, and 7 that are next to each other in its file are down. Eight honest archives and all validators are up.
Each of 15 payers sends one payment to three validators, and its rival to the other three.

Breaks E1 (with at most f out and one honest archive, an ending takes at most 5 s from a rival's first vote). With --control, every
archive is up. Needs the `cryptography` package, and PROJECT for blackbox/."""

import asyncio

from archive_rig import *

sys.path.insert(0, os.environ["PROJECT"])
from blackbox.protocol.account import Account
from blackbox.protocol.allowance import Allowance
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey
from blackbox.record.direct import bundle, greet

ARCHIVES, DOWN = 15, 7


def story():
    net = Net()
    for index in range(3, ARCHIVES):
        must(
            "member",
            "init",
            "--dir",
            DIR / f"m{index + 3}",
            "--name",
            f"a{index}",
            "--data",
            "data",
            "--archive",
            f"127.0.0.1:{BASE + 60 + 2 * index}",
        )
        net.archives.append(Node("archive", index, DIR / f"m{index + 3}")), net.all.append(net.archives[-1])
    net.file.unlink()
    homes = [DIR / f"m{index}" for index in range(ARCHIVES + 3)]
    must(
        "network",
        "assemble",
        "--name",
        "check",
        "--currency",
        "EUR",
        "--out",
        net.file,
        *(home / "public.toml" for home in homes),
    )
    [shutil.copy(net.file, home) for home in homes]
    net.start()
    [bank.stop() for bank in net.banks]  # they have not opened these accounts
    listed = [entry["http"] for entry in tomllib.loads(net.file.read_text())["archives"]]
    net.archives.sort(key=lambda archive: listed.index(archive.http))
    CONTROL or [archive.stop() for archive in net.archives[-DOWN:]]
    time.sleep(2)

    network, secrets = Network.load(net.file), tomllib.loads((net.banks[0].home / "bank.key").read_text()).values()
    bank = next(
        key
        for it in secrets
        if len(str(it)) == 64 and (key := SecretKey(bytes.fromhex(it))).public == network.bank_keys[0]
    )
    payers = {int.from_bytes((key := SecretKey()).public[:8], "little") % ARCHIVES: key for _ in range(300)}.values()

    def signed(key):
        payer = Account(0, key.public)
        terms = dict(
            offset=0,
            amount=100,
            issued_at=now(),
            reference=b"x",
            allowance=Allowance(1000).signed(network, bank, payer),
        )
        return Payment.signed(network, key, payer=payer, payee=Account(1, SecretKey().public), **terms)

    async def split(pairs):
        links = [await greet(network, entry["address"]) for entry in net.entries["validators"]]
        [link.send(b"\1" + bundle(pair[index // 3])) for pair in pairs for index, link in enumerate(links)]
        [await link.receive() for _ in pairs for link in links]

    asyncio.run(split(pairs := [(signed(key), signed(key)) for key in payers]))
    began, waiting, took = time.time(), {payment.id for pair in pairs for payment in pair}, []
    while waiting and time.time() < began + 40:
        for id in list(waiting):
            code, found = call(f"{net.archives[0].http}/v1/payments/{id}/votes")
            if code == 200 and found["status"]["state"] in ("confirmed", "dead"):
                waiting.remove(id), took.append((now() - min(vote["timestamp"] for vote in found["votes"])) / 1e6)
        time.sleep(0.1)
    if waiting or max(took) > 5:
        raise Bug(
            f"{len(waiting) + sum(it > 5 for it in took)} of {2 * len(pairs)} payments took over 5 s to end, and the last {max(took):.1f} s"
        )
    return f"all ended within {max(took):.1f} s"


main(story)
