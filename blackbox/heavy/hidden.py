"""A receipt that no log can confirm, made with a lying validator's key."""

import asyncio
import tomllib

from ..protocol.log import Stamp
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey, digest, merkle_root
from ..protocol.wire import Decoder, integer, listed, sized
from ..record.impostors.link import Link
from .rig import Net, now


def root(payment: Payment) -> bytes:
    return merkle_root([payment.leaf(payment.signature)])


async def offer(net: Net, address: str, payment: Payment, together: asyncio.Barrier) -> bytes | None:
    """That validator's encoded vote for the payment, in a bundle of its own."""
    host, port = address.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, int(port))
    try:
        await (link := Link(reader, writer)).connect(None)
        link.send(b"\0" + net.network.id + b"\0\0\1")
        await link.receive()
        await together.wait()
        link.send(b"\1" + root(payment) + sized(listed([payment.encode()])))
        d = Decoder(await link.receive())
    finally:
        writer.close()
    if d.integer() != 1 or d.raw(32) != root(payment) or not d.integer():
        return None
    fields, vote = d.with_bytes(lambda d: (d.integer(), d.integer(), d.integer(), d.sized(128), d.integer(), d.raw(64)))
    return None if fields[3] else vote


def hidden_receipt(net: Net, forger: int, payment: Payment, rival: Payment, sequence: int) -> bytes | None:
    """One too few vote for the payment, and the rest for its rival. Among those the forger signs for both."""
    addresses = [validator["address"] for validator in tomllib.loads(net.file.read_text())["validators"]]
    voters = [v for v in range(len(addresses)) if v != forger][: net.network.quorum.alpha - 1]

    async def split() -> list:
        together = asyncio.Barrier(len(addresses))
        return await asyncio.gather(
            *(offer(net, address, payment if v in voters else rival, together) for v, address in enumerate(addresses))
        )

    try:
        votes = asyncio.run(asyncio.wait_for(split(), 10))
    except (OSError, EOFError):
        return None
    return forged_receipt(net, forger, payment, [votes[v] for v in voters], sequence) if all(votes) else None


def forged_receipt(net: Net, forger: int, payment: Payment, votes: list[bytes], sequence: int) -> bytes:
    key = SecretKey(bytes.fromhex(tomllib.loads((net.dir / "keys" / f"validator-{forger}.key").read_text())["signing"]))
    numbers = integer(forger) + integer(sequence) + integer(now())
    forged = (
        numbers
        + b"\0\0"
        + key.sign(b"tl/vote", digest(b"tl/vote", net.network.id + numbers + Stamp(root(payment), b"").leaf()))
    )
    part = payment.signature + b"\0\1\0" + listed([*votes, forged])
    return b"TLY1" + net.network.id + b"\0" + payment.encode() + listed([part])
