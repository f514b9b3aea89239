"""A receipt that no log can confirm, made with a lying validator's key."""

import asyncio
import contextlib
import tomllib

from ..protocol.ballot import Ballot
from ..protocol.log import Stamp
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey, digest
from ..protocol.wire import integer, listed
from ..record.direct import bundle, greet, place, root, vote_in
from .rig import Net, now


async def offer(net: Net, address: str, payment: Payment, together: asyncio.Barrier) -> bytes | None:
    """That validator's encoded yes for the payment, in a bundle of its own."""
    with contextlib.closing(await greet(net.network, address)) as link:
        await together.wait()
        link.send(b"\1" + bundle(payment))
        cast = vote_in(net.network, payment, await link.receive())
    return cast.encoded if cast and cast.is_yes else None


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
        + key.sign(b"tl/vote", digest(b"tl/vote", net.network.id + numbers + Stamp(root(payment), Ballot()).leaf()))
    )
    part = place(payment) + listed([*votes, forged])
    return b"TLY1" + net.network.id + b"\0" + payment.encode() + listed([part])
