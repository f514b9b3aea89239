"""What a lying validator, a lying archive or a customer can cost the real processes, in time, memory and disk."""

import asyncio
import contextlib
import hashlib
import os
import time
from dataclasses import replace
from pathlib import Path

from ..journal import read
from ..protocol import zip215
from ..protocol.allowance import Allowance
from ..protocol.ballot import Ballot
from ..protocol.log import Stamp
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey, merkle_root
from ..protocol.wire import listed, sized
from ..record.auditor import key_in
from ..record.customer import Customer
from ..record.direct import Direct, greet
from ..record.impostors import server
from ..record.impostors.link import Link
from ..record.impostors.validator import Packed, Validator, pack
from ..rig import Node
from ..rig.lines import BACK, Line
from .archives import give
from .registry import story
from .stage import Broken, Stage, comes_true, expect, need, resident_mib, verdict

ALL, NONE = Ballot(), Ballot(b"\xff" * 128)


async def liar_at(stage: Stage, index: int) -> Validator:
    stage.rig.kill(nodes := stage.named("validator", index))
    await asyncio.sleep(0.5)
    return await Validator(stage.session, index).open(int(nodes[0].settings()["listen"].rpartition(":")[2]))


async def archives_read(stage: Stage, liar: Validator, seconds: float) -> None:
    async def have_all(length: int = len(liar.log)) -> bool:
        statuses = [(await stage.get(archive, "status")).body for archive in stage.named("archive")]
        return all(it and it["validators"][liar.index]["next"] >= length for it in statuses)

    await comes_true(have_all, seconds)


def nobody(stage: Stage) -> Customer:
    """Its bank does not exist, so its payments are valid and free, and no honest validator stamps them."""
    it = Customer(stage.session, bank=77)
    it.allowance = Allowance(2**63, signature=bytes(64))
    return it


def junk(stage: Stage, count: int) -> list[Payment]:
    payer, payee = nobody(stage), nobody(stage).account
    return [payer.sign(payee, 2**62 + at, 1, reference=os.urandom(36)) for at in range(count)]


def forgeries(payment: Payment, count: int) -> list[Payment]:
    return [replace(payment, offset=payment.offset + at, reference=os.urandom(8)) for at in range(count)]


def padding(root: bytes) -> Packed:
    """166 kB of stamps that vote for nothing."""
    return pack([Stamp(root, NONE)] * 1024)


def megabytes(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file()) // 10**6


async def credit_s(stage: Stage, payer: Customer, shop: Customer) -> float:
    await stage.pay(payer, shop)
    began = time.monotonic()
    await comes_true(lambda: stage.has_balance(shop, payer.offset), 45)
    return round(time.monotonic() - began, 1)


@story("D29 D41", options=("--deliveries=0",), is_timed=True)
async def a_liar_pads_a_banks_feed(stage: Stage) -> str:
    (payer, shop), liar, bank = await stage.customers(), await liar_at(stage, 0), stage.named("bank", 1)
    liar.on_submit = lambda root: liar.seal(pack([Stamp(root, ALL)] + [Stamp(root, NONE)] * 1023))
    while not liar.bodies:
        await credit_s(stage, payer, shop)
    stage.rig.kill(bank)
    for _ in range(360):
        await stage.pay(payer, shop)
    await archives_read(stage, liar, 20)
    liar.is_gone = True
    await stage.pay(payer, shop)
    stage.rig.start(bank)
    await expect(lambda: stage.has_balance(shop, payer.offset), "the bank has credited them all", 30)
    return "the bank catches up"


@story("D41", is_in_ci=False)
async def a_liar_pads_the_journals(stage: Stage) -> str:
    payment, liar = await stage.pay(*await stage.customers()), await liar_at(stage, 5)
    stamps = padding(liar.add([payment]))
    for _ in range(2000):
        liar.seal(stamps)
    await archives_read(stage, liar, 20)
    size = megabytes(Path(stage.named("archive")[0].data) / "journal")
    return verdict(size <= 50, f"after 20 s an archive's journal has {size} MB")


@story("D41 D26", variants=("records", "bodies"), is_in_ci=False)
async def a_liar_pads_the_books_with(stage: Stage, variant: str) -> str:
    payment, liar = await stage.pay(*await stage.customers()), await liar_at(stage, 5)
    stage.rig.kill(stage.named("archive"))
    stamps, filler = padding(liar.add([payment])), junk(stage, 1023)
    for _ in range(2400 if variant == "records" else 250):
        liar.seal(stamps if variant == "records" else pack([Stamp(liar.add(filler + junk(stage, 1)), ALL)]))
    await stage.command("settle", "--statements", "books")
    size = megabytes(stage.session.folder / "books" / ("" if variant == "records" else "log"))
    return verdict(size <= (50 if variant == "records" else 25), f"one statement left {size} MB")


@story("D48", is_in_ci=False)
async def a_liar_pads_a_reader(stage: Stage) -> str:
    """Each long record stamps a bundle that is soon forgotten, and then one that stays pending."""
    rig, liar, most = stage.rig, await liar_at(stage, 5), 0
    rig.kill(stage.named("archive"))
    reader = rig.spawn("reader", [rig.tallyline, "follow", "--network", rig.network, "--json", "--memory-mib", 64])
    liar.seal(pack([Stamp(anchor := liar.add(junk(stage, 1)), ALL)]))
    end = time.monotonic() + 60
    while time.monotonic() < end and most < 1500:
        invalid, pending = junk(stage, 2)
        voted = [Stamp(liar.add([it]), ALL) for it in (replace(invalid, amount=0), pending)]
        liar.seal(pack(voted + [Stamp(anchor, NONE)] * 1022))
        await asyncio.sleep(0.001)
        most = max(most, resident_mib(reader.pid))
    return verdict(most <= 5 * 64 + 200, f"beside {len(liar.log)} records, `follow --memory-mib 64` reached {most} MiB")


@story("B11 D26", is_timed=True)
async def a_liar_drips_its_log(stage: Stage) -> str:
    """One true record every 8 s, of a cut that the archives hold."""
    customers, liar = await stage.customers(), await liar_at(stage, 5)
    await stage.pay(*customers)
    await asyncio.sleep(3)
    await stage.command("audit", "--save-cut", "cut.json")
    await stage.command("settle", "--statements", "books", "--cut", "cut.json")
    await asyncio.sleep(1)
    liar.drip_s = 8
    lines = "audit --cut cut.json", "settle --statements other --cut cut.json"
    runs = (stage.session.command(*it.split()) for it in (*lines, "settle --statements books --check --from network"))
    codes = [done["code"] for done in await asyncio.gather(*runs)]
    return verdict(not any(codes), f"within a minute, an audit, a settlement and a check ended with {codes}")


@story("D29 D41", options=("--deliveries=0",), is_timed=True)
async def a_liar_repeats_stamps(stage: Stage) -> str:
    (payer, shop), liar = await stage.customers(), await liar_at(stage, 5)
    root = liar.add(forgeries(await stage.pay(payer, shop), 1024))
    liar.seal(pack([Stamp(root, Ballot((2**1024 - 1 ^ 1 << at).to_bytes(128, "little"))) for at in range(1024)]))
    repeats = pack([Stamp(root, ALL)] * 1024)
    for _ in range(300):
        liar.seal(repeats)
    await asyncio.sleep(2)
    return verdict((took := await credit_s(stage, payer, shop)) < 5, f"a credit took {took} s")


@story("D8 D41", options=("--deliveries=0",), is_timed=True)
async def a_liar_votes_for_copies(stage: Stage) -> str:
    """One payment, signed in 18,000 ways. The archives must still finish another that reached three validators."""
    (payer, shop), liar, direct = await stage.customers(), await liar_at(stage, 5), Direct(stage.session)

    def scalar(key: SecretKey) -> int:
        return int.from_bytes(hashlib.sha512(key.seed).digest()[:32], "little") & (2**254 - 8) | 1 << 254

    async def pay_half_way(seconds: int) -> Payment:
        payment = payer.sign(shop.account, payer.claim(1), 1)
        await direct.offer((validator, payment) for validator in range(3))
        await expect(lambda: stage.has_balance(shop, payer.offset), "it is finished and credited", seconds)
        return payment

    def copy() -> Stamp:
        nonce = SecretKey()
        challenge = zip215.challenge(nonce.public, payer.key.public, sized(b"tl/payment") + bytes.fromhex(first.id))
        s = (scalar(nonce) + challenge * scalar(payer.key)) % zip215.ORDER
        return Stamp(liar.add([replace(first, signature=nonce.public + s.to_bytes(32, "little"))]), ALL)

    first = await pay_half_way(30)
    for _ in range(600):
        liar.seal(pack([copy() for _ in range(30)]))
        await asyncio.sleep(0.025)
    await archives_read(stage, liar, 25)
    await asyncio.sleep(1)
    await pay_half_way(10)
    return "the other is finished within 10 s"


@story("D29 D41", is_timed=True)
async def a_liar_votes_for_forged_copies(stage: Stage) -> str:
    """Each bundle begins with rivals, which use up a review's work before it gets to the forgeries."""
    customers, (real, other), archive, waits = await stage.customers(), junk(stage, 2), stage.named("archive")[0], []

    def padded() -> list[Payment]:
        spender = nobody(stage)
        # A scalar that is out of range fails with no arithmetic.
        forged = [replace(real, signature=os.urandom(32) + b"\xff" * 32) for _ in range(1024 - 250)]
        return [spender.sign(real.payee, 0, 1) for _ in range(250)] + forged

    async def lie() -> None:
        for stamps in [bundles[:9], *([it] for it in bundles[9:])]:
            liar.seal(pack(stamps))
            await asyncio.sleep(0.9)

    liar = await liar_at(stage, 5)
    bundles = [Stamp(liar.add(padded()), ALL) for _ in range(79)]
    # The valid copy has no vote, so a walk through the copies meets it last.
    liar.seal(pack([Stamp(liar.add([other, real]), Ballot(b"\2"))]))
    await asyncio.sleep(8)
    lying = asyncio.create_task(lie())
    while not lying.done():
        payment, paid = await stage.pay(*customers), time.monotonic()
        await comes_true(lambda: stage.confirms(archive, payment), 30)
        waits.append(time.monotonic() - paid)
    return verdict(max(waits) <= 1.5, f"an archive had each of {len(waits)} payments within {max(waits):.1f} s")


@story("D36 D41", validators=16, is_timed=True)
async def liars_pad_a_history(stage: Stage) -> str:
    """Three of them stamp forgeries in an account's name for 75 s, while it is restored again and again."""
    alice, (_, shop) = stage.wallet("alice"), await stage.customers()
    id = (await stage.command("pay", *alice, "--to", shop.account, "--amount", 1))["id"]
    [model], count = await stage.paid_by(await stage.account("alice"), {id}), 0
    liars, end = [await liar_at(stage, index) for index in (13, 14, 15)], time.monotonic() + 75
    while time.monotonic() < end:
        for liar in liars * 6:
            liar.seal(pack([Stamp(liar.add(forgeries(model, 1024)), ALL)]))
            count += 1024
        await asyncio.gather(*(archives_read(stage, liar, 10) for liar in liars))
        await stage.command("wallet", "restore", *alice)
    return f"it is still restored after {count} forgeries"


@story("D48 D41", is_in_ci=False)
async def an_archive_gives_a_bank_a_huge_page(stage: Stage) -> str:
    """Of empty strings, which take three bytes each there and far more in memory."""
    page = b'{"cursor":"1-1","more":true,"caught_up_to":0,"horizon":null,"extract":"AAA=","proofs":[""'
    page += b',""' * ((64 << 20) // 3 - 100) + b"]}"
    archive, bank, asked = stage.named("archive")[1], stage.named("bank")[0], []

    async def lie(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if "/v1/banks/0/" in (head := (await server.raw_request(reader))[0]):
            asked.append(head)
            writer.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(page))
            for at in range(0, len(page), 1 << 20):
                writer.write(page[at : at + (1 << 20)])
                await writer.drain()

    stage.rig.kill([archive])
    await server.listen(lie, int(archive.http.rpartition(":")[2]))
    await asyncio.sleep(12)
    await need(lambda: asked, "the bank has asked it", 0)
    verdict(bank.is_alive(), "the bank has died")
    return verdict((most := resident_mib(bank.pid, "VmHWM")) < 1024, f"the bank reached {most} MiB")


@story("D41", is_in_ci=False)
async def a_stranger_posts_from_an_unknown_bank(stage: Stage) -> str:
    """Its payments may not ride in honest bundles, into every archive."""
    mark, stranger, end = b"written by a stranger, at no cost", nobody(stage), 0.0

    async def post(offset: int) -> None:
        payment = stranger.sign(nobody(stage).account, offset, 1, reference=mark)
        while time.monotonic() < end:
            await asyncio.gather(stage.session.post(payment, 0), asyncio.sleep(0.004))

    async with stage.trading():
        end = time.monotonic() + 5
        await asyncio.gather(*map(post, range(40)))
    kept = sum(it.read_bytes().count(mark) for it in Path(stage.named("archive")[0].data).glob("journal/*.journal"))
    return verdict(not kept, f"beside {len(stage.sales)} honest payments, an archive keeps {kept} of the stranger's")


async def send_padded(stage: Stage, cents: list[Payment], seconds: float, is_lone: bool) -> None:
    """Each cent in a full bundle, to every validator, as fast as it answers. A lone bundle goes to only one."""
    filler = junk(stage, 1023)
    encoded, leaves = [it.encode() for it in filler], [it.leaf(it.signature_hash) for it in filler]

    async def send(validator: Node, end: float) -> None:
        link, at = await greet(stage.session.network, validator.settings()["listen"]), validator.index * is_lone
        for cent in (cent for cent in cents if time.monotonic() < end):
            root = merkle_root([*leaves[:at], cent.leaf(cent.signature_hash), *leaves[at:]])
            link.send(b"\1" + root + sized(listed([*encoded[:at], cent.encode(), *encoded[at:]])))
            await link.receive()
        link.close()

    await asyncio.gather(*(send(validator, time.monotonic() + seconds) for validator in stage.named("validator")))


@story("B14 D29 D41", validators=16, options=("--deliveries=0",), is_timed=True)
async def a_customer_sends_lone_bundles(stage: Stage) -> str:
    """For 14 s. A reader and a bank must then hear of another's payment as soon as ever."""
    rig, (payer, shop), (cheat, _), seen = stage.rig, await stage.customers(), await stage.customers(), "seen.jsonl"
    with (rig.folder / seen).open("w") as out:
        rig.spawn(
            "reader", [rig.tallyline, "follow", "--network", rig.network, "--json", "--payee", shop.account], stdout=out
        )
    await send_padded(stage, [cheat.sign(cheat.account, cheat.claim(1), 1) for _ in range(280)], 14, is_lone=True)
    verdict((took := await credit_s(stage, payer, shop)) < 3, f"a credit took {took} s")
    await expect(
        lambda: any(it["event"] == "confirmed" for it in read(rig.folder / seen)), "the reader has it", 5 - took
    )
    return f"a credit took {took} s, and the reader had the payment within 5 s"


@story("D48 D41", is_in_ci=False)
async def a_customer_replays_from_padded_bundles(stage: Stage) -> str:
    """Validators answer with their earlier votes, so the gateway needs a place in each of those bundles."""
    (cheat, _), gateway = await stage.customers(), stage.named("gateway")[0]
    cents = [cheat.sign(cheat.account, cheat.claim(1), 1) for _ in range(800)]
    await send_padded(stage, cents, 60, is_lone=False)
    before, end = resident_mib(gateway.pid), time.monotonic() + 5

    async def replay(cent: Payment) -> None:
        while time.monotonic() < end:
            await stage.session.post(cent, 0)

    await asyncio.gather(*map(replay, cents))
    most = resident_mib(gateway.pid, "VmHWM")
    return verdict(most - before < 400, f"the gateway went from {before} to {most} MiB")


@story("D30 D41", is_timed=True)
async def a_bank_crowds_anothers_pay_backs(stage: Stage) -> str:
    """With 50 cents a second to an account that is not open, from keys that each lie after the last."""
    session, bank, lost = stage.session, stage.named("bank")[1], Customer(stage.session, bank=1).account
    await stage.stop(bank)
    stage.configure(bank, "pay_back", None)
    await stage.start(bank)
    await stage.ready()
    victim, *others = sorted((Customer(session, bank=0) for _ in range(3000)), key=lambda it: it.account)
    await victim.open(700)
    session.bank_keys[0] = key_in(session.keys / "bank-0.key", "signing")

    async def flood() -> None:
        for start in range(0, len(others), 50):
            cents = [(await it.open(1)).sign(lost, 0, 1) for it in others[start : start + 50]]
            await asyncio.gather(*(give(stage, it, cents) for it in stage.named("validator")), asyncio.sleep(1))

    flooding = asyncio.create_task(flood())
    await asyncio.sleep(3)
    await session.deliver(mistake := victim.sign(lost, 0, 700))

    async def has_gone_back() -> bool:
        rows = (await stage.get(stage.named("archive")[0], f"payments?pays_back={mistake.id}")).body.get("payments", [])
        return any(row["state"] == "confirmed" for row in rows)

    await expect(has_gone_back, "the payer is paid back", 45)
    flooding.cancel()
    return "the payer is paid back"


@story("B11 D26", is_timed=True)
async def a_liar_breaks_its_log_beside_a_slow_one(stage: Stage) -> str:
    """An honest validator answers at 2 kB/s. One of two settlements in a row must succeed, in 28 s."""
    liar, line = await liar_at(stage, 5), Line(stage.named("validator")[4].settings()["listen"])
    await stage.pay(*await stage.customers())
    liar.previous, line.harm = bytes(32), {BACK: "narrows"}
    await asyncio.sleep(25)
    slow = stage.session.network_with("slow", validators=[{}] * 4 + [{"address": line.address}])
    for attempt in ("first", "second"):
        done = await stage.session.command("settle", "--statements", "books", network=slow, timeout_s=28)
        if not done["code"]:
            return f"the {attempt} settlement is made"
    raise Broken(f"two settlements failed: {done}")


@story("D48", is_in_ci=False)
async def a_liar_sends_answers_that_swell(stage: Stage) -> str:
    """Each of 1 MiB decodes to 16. First it fills its log's queue, with stamps on a bundle that it withholds."""
    rig, liar = stage.rig, await liar_at(stage, 5)
    reader = rig.spawn("reader", [rig.tallyline, "follow", "--network", rig.network, "--json", "--memory-mib", 64])
    payment, victims = await stage.pay(*await stage.customers()), (reader.pid, stage.named("archive")[0].pid)
    await need(lambda: payment.id in (rig.folder / "logs" / "reader.log").read_text(), "the reader follows")
    await need(lambda: len(liar.followers) > len(stage.named("archive")), "they all follow the liar")
    before = list(map(resident_mib, victims))
    for stamps in [pack([Stamp(b"\7" * 32, ALL)] * 1024)] * 47:
        liar.seal(stamps)
    await asyncio.sleep(1)
    answer = b"\1" + bytes(32) + b"\0\0" + listed([b"\0\0"] * 524_000)

    async def flood(link: Link, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            for _ in range(70):
                link.send(answer)
                await asyncio.wait_for(writer.drain(), 3)

    await asyncio.gather(*(flood(*follower) for follower in liar.followers.items()))
    await asyncio.sleep(15)
    grown = [resident_mib(pid) - mib for pid, mib in zip(victims, before)]
    return verdict(max(grown) <= 300, f"a reader and an archive grew by {grown} MiB")
