"""A receipt that no log can confirm, made with a lying validator's key."""

import asyncio
import contextlib
import tomllib

from ..protocol.network import Network
from ..protocol.payment import Payment
from ..record.auditor import key_in
from ..record.direct import bundle, greet, vote_in
from ..record.impostors.forgery import receipt_of, signed_yes
from ..rig import Rig


async def offer(network: Network, address: str, payment: Payment, together: asyncio.Barrier) -> bytes | None:
    """That validator's encoded yes for the payment, in a bundle of its own."""
    with contextlib.closing(await greet(network, address)) as link:
        await together.wait()
        link.send(b"\1" + bundle(payment))
        cast = vote_in(network, payment, await link.receive())
    return cast.encoded if cast and cast.is_yes else None


def hidden_receipt(
    rig: Rig, network: Network, forger: int, payment: Payment, rival: Payment, sequence: int
) -> bytes | None:
    """One too few vote for the payment, and the rest for its rival. Among those the forger signs for both."""
    addresses = [validator["address"] for validator in tomllib.loads(rig.network.read_text())["validators"]]
    voters = [v for v in range(len(addresses)) if v != forger][: network.quorum.alpha - 1]

    async def split() -> list:
        together = asyncio.Barrier(len(addresses))
        return await asyncio.gather(
            *(
                offer(network, address, payment if v in voters else rival, together)
                for v, address in enumerate(addresses)
            )
        )

    try:
        votes = asyncio.run(asyncio.wait_for(split(), 10))
    except (OSError, EOFError):
        return None
    return forged_receipt(rig, network, forger, payment, [votes[v] for v in voters], sequence) if all(votes) else None


def forged_receipt(
    rig: Rig, network: Network, forger: int, payment: Payment, votes: list[bytes], sequence: int
) -> bytes:
    key = key_in(rig.folder / "keys" / f"validator-{forger}.key", "signing")
    return receipt_of(network, payment, [*votes, signed_yes(network, key, forger, sequence, payment)])
