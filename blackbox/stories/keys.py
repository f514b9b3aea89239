"""What a key can still do once it has been replaced. Each thing that it must not is also done with a key that may."""

import asyncio
import base64
import contextlib
import itertools
import json
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from ..journal import SECOND, now
from ..protocol import passes
from ..protocol.allowance import Allowance
from ..protocol.log import Seal
from ..protocol.signatures import SecretKey, digest, merkle_root
from ..protocol.wire import integer
from ..record.auditor import DAY, key_in
from ..record.customer import Customer
from ..record.direct import Direct
from ..record.http import call
from ..record.impostors.forgery import receipt_of, signed_yes
from ..record.impostors.link import Link
from ..record.purse import FUNDS, Purse
from ..rig import Node, amending, mirrors
from .nodes import open_doors
from .registry import story
from .stage import Stage, comes_true, expect, need, verdict

OVERLAP_S = 12


class Keys(NamedTuple):
    validator: int
    term: int
    signing: SecretKey
    link: SecretKey

    @property
    def signer(self) -> int:
        return self.term << 16 | self.validator


def keys_of(stage: Stage, term: int) -> list[Keys]:
    files = enumerate(amending.key_file(stage.rig, node) for node in stage.named("validator"))
    return [Keys(index, term, key_in(file, "signing"), key_in(file, "link")) for index, file in files]


def far_seal(stage: Stage, keys: Keys) -> bytes:
    """Of an entry that the log has not reached."""
    seal = Seal(keys.validator, 2**30, now(), bytes(32), merkle_root([]), None, b"")
    header = b"".join(map(integer, (keys.signer, seal.sequence, seal.timestamp))) + seal.previous + seal.stamps + b"\0"
    return header + keys.signing.sign(b"tl/seal", seal.hash(stage.session.network))


async def stops(stage: Stage, keys: Keys) -> bool:
    """Whether its validator stops when it is shown a seal that it does not know."""
    validator = stage.named("validator")[keys.validator]
    with contextlib.closing(await Link.to(validator.settings()["listen"])) as link:
        link.send(b"\0" + stage.session.network.id + b"\1" + far_seal(stage, keys) + b"\0\0")
        try:
            await link.receive()
        except (OSError, EOFError):
            return await comes_true(lambda: not validator.is_alive(), 60)
    return await comes_true(lambda: not validator.is_alive(), 1)


async def frames(stage: Stage, keys: Keys, present: Keys) -> bool:
    file = stage.rig.folder / "fork.evidence"
    fork = b"\2\0" + b"".join(b"\0" + far_seal(stage, each) for each in (present, keys))
    file.write_bytes(b"TLY1" + stage.session.network.id + fork)
    said = await stage.session.command("verify", file, "--kind", "evidence")
    return any(line.get("term") == present.term for line in said["lines"])


async def takes_the_seat(stage: Stage, signers: list[Keys], term: int) -> bool:
    """Whether an archive or a validator takes their amendment for a new key of the first of them."""
    network, key, link, seat = stage.session.network, SecretKey().public, SecretKey().public, signers[0].validator
    subject = integer(2 << 16 | seat) + integer(term) + link
    hashed = digest(b"tl/amendment", network.id + subject + b"\1\0" + key + b"\0\0")
    amendment = {"network": network.id.hex(), "version": 1, "suspended": False, "key": key.hex(), "name": ""}
    amendment["validator_key"] = {"validator": seat, "term": term, "link_key": link.hex()}
    signatures = [
        {"validator": it.validator, "term": it.term, "signature": it.signing.sign(b"tl/amendment", hashed).hex()}
        for it in signers
    ]
    signed, file = {"amendment": amendment, "signatures": signatures}, stage.rig.folder / "usurper.json"
    file.write_text(json.dumps(signed))
    statuses = [(await call("POST", f"{url}/v1/amendments", signed)).status for url in network.archives]
    return 200 in statuses or not (await stage.session.command("amendment", "publish", file))["code"]


@story("D60 D11", options=("--private",))
async def retired_keys_can_do_no_harm(stage: Stage) -> str:
    """Every validator changes its key under load, and then all the old keys leak."""
    rig, network, old, (payer, shop) = stage.rig, stage.session.network, keys_of(stage, 0), await stage.customers()

    async def has_retirements(archive: Node) -> bool:
        return all([(await stage.get(archive, f"amendments/retirement-{it.validator}-1")).status == 200 for it in old])

    def receipt(voters: list[Keys]) -> bytes:
        return receipt_of(network, unsent, [signed_yes(network, it.signing, it.signer, 2**30, unsent) for it in voters])

    async def verifies(voters: list[Keys]) -> bool:
        (file := rig.folder / "forged.receipt").write_bytes(receipt(voters))
        return not (await stage.session.command("verify", file, network=amended))["code"]

    async def is_archived(voters: list[Keys]) -> bool:
        body = {"proof": base64.b64encode(receipt(voters)).decode()}
        return 200 in [(await call("POST", f"{url}/v1/receipts", body)).status for url in network.archives]

    async def reads(keys: list[Keys]) -> bool:
        nodes = stage.named("archive") + stage.named("validator", 1, 2)
        return any((await open_doors(stage, keys[0].link, nodes)).values())

    harms: dict[str, Callable[[list[Keys]], Awaitable[bool]]] = {
        "make a receipt": verifies,
        "give a receipt over f yeses": lambda keys: verifies(keys[:2] + new[2:5]),
        "read the network": reads,
        "frame the present key": lambda keys: frames(stage, keys[3], new[3]),
        "have a receipt archived": is_archived,
        "replace the present key": lambda keys: takes_the_seat(stage, keys[:1] + new[1:], 2),
        "stop a validator": lambda keys: stops(stage, keys[4]),
    }
    async with stage.trading():
        for validator in stage.named("validator"):
            await asyncio.to_thread(amending.change_key, rig, validator)
        unsent = payer.sign(shop.account, 0, 1, issued_at=now() + 30 * SECOND)
        for archive in stage.named("archive"):
            await expect(lambda: has_retirements(archive), f"{archive} knows that the old keys are retired")
        new, amended = keys_of(stage, 1), await asyncio.to_thread(amending.fetch, rig)
        done = [what for what, harm in harms.items() if await harm(old)]
        done += ["name another successor"] * await takes_the_seat(stage, old, 1)
        verdict(not done, f"retired keys can {done}")
    await stage.audit(*stage.named("archive", 0))
    await need(lambda: verifies(old[:1] + new[1:5]), "a receipt may have f yeses of retired keys", 0)
    # The archives would show the validators the votes of the false receipt, which stops them all.
    for what in sorted(harms, key=lambda what: "archived" in what):
        await need(lambda: harms[what](new), f"the present keys can {what}", 0)
    return f"only the present keys could {', '.join(harms)}"


@story("D61 B6", is_timed=True, options=("--private",))
async def a_banks_old_key_ends_with_the_overlap(stage: Stage) -> str:
    """Wallets that have the founding file pay throughout, and a till listens. Then the bank loses both its disks."""
    rig, session, network, (bank,) = stage.rig, stage.session, stage.session.network, stage.named("bank", 1)
    purses = [await Purse(session, "customer", sdk, bank=1).open() for sdk in (False, True)]
    bob, bills, took_ms = await stage.account("bob"), itertools.count(), list[int]()
    old, paid = key_in(amending.key_file(rig, bank), "signing"), set[str]()
    rig.spawn("till", [rig.tallyline, "wallet", "watch", "--network", rig.network, *stage.wallet("bob"), "--json"])

    async def pay() -> None:
        for purse in purses:
            id, ms = await stage.pay_bill(purse, bob, f"bill-{next(bills)}")
            paid.add(id)
            took_ms.append(ms)

    async def powers(key: SecretKey, term: int) -> set[str]:
        """Its payment is dated before the change, and its pass is of an account that the bank does not know."""
        thief = Customer(session, bank=1)
        thief.allowance = Allowance(1, term=term).signed(network, key, thief.account)
        payment = thief.sign(Customer(session, bank=0).account, 0, 1, issued_at=now() - 600 * SECOND)
        yeses = await Direct(session).offer((validator, payment) for validator in range(network.quorum.n))
        token = passes.of_account(network, key, thief.account, 0, now() + DAY)
        urls = (f"{url}/v1/accounts/{thief.account}/payments?direction=outgoing" for url in network.archives)
        statuses = [(await call("GET", url, token=token)).status for url in urls]
        return {"payments" for it in yeses if it.is_yes} | {"passes" for status in statuses if status == 200}

    def till_has_all() -> bool:
        shown = (rig.folder / "logs" / "till.log").read_text()
        return all(id in shown for id in paid)

    async with stage.trading():
        await pay()
        await asyncio.to_thread(amending.publish_bank_key, rig, bank, OVERLAP_S)
        ends, new = now() + OVERLAP_S * SECOND, key_in(amending.key_file(rig, bank), "signing")
        await stage.stop(bank)
        await pay()
        rig.start([bank])
        await stage.ready(bank)
        during = await powers(old, 0)
        await need(lambda: len(during) == 2, f"in the overlap, the old key signs payments and passes: {during}", 0)
        while now() < ends + 2 * SECOND:
            await pay()
        after, present = await powers(old, 0) | await powers(old, 1), await powers(new, 1)
        verdict(not after and len(present) == 2, f"afterwards the old key signs {after}, and the new one {present}")
        await asyncio.to_thread(mirrors.lose_both, rig, [bank])
        await pay()
    await expect(till_has_all, "the till shows every payment")
    for purse in purses:
        await expect(lambda: stage.has_balance(purse.owner, FUNDS - len(paid) // 2), "the books have each bill once")
    return verdict(max(took_ms) <= 1000, f"the slowest of {len(took_ms)} bills took {max(took_ms)} ms")
