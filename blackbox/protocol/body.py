"""A bundle's body, in either form (protocol.md, section 6)."""

from .account import Account
from .allowance import Allowance
from .network import Network
from .payment import LONGEST_LIFE_US, Payment
from .wire import Decoder, Refused, require


def decode_body(network: Network, d: Decoder) -> list[Payment]:
    if count := d.integer():
        return [Payment.decode(network, d) for _ in range(count)]
    count, prefix = d.integer(16), d.raw(4)
    require(1 <= count <= 1024, "malformed")
    payments: list[Payment] = []
    for _ in range(count):
        payments.append(_compact(network, d, prefix, payments[-1] if payments else None))
    return payments


def _compact(network: Network, d: Decoder, prefix: bytes, before: Payment | None) -> Payment:
    flags, offset, amount, delay = d.integer(7), d.integer(), d.integer(), d.integer()
    salt, signature = d.raw(16), d.raw(64)
    require(flags & 3 != 2, "malformed")

    def repeated() -> Payment:
        if before is None:
            raise Refused("malformed")
        return before

    issued_at = ((before.issued_at if before else 0) + (~(delay >> 1) if delay & 1 else delay >> 1)) % 2**64
    if flags & 1:
        payer = Account(d.integer(16), d.raw(32))
        allowance = Allowance.decode(d) if flags & 2 else Allowance(d.integer(), signature=d.raw(64))
    else:
        payer, allowance = repeated().payer, repeated().allowance
    payee = Account(d.integer(16), d.raw(32)) if flags & 4 else repeated().payee
    run = d.optional(lambda d: d.raw(16)) if flags & 8 else before.run if before else None
    known = d.integer() if flags & 16 else offset
    deadline = d.integer() if flags & 32 else min(issued_at + LONGEST_LIFE_US, 2**64 - 1)
    rest = d.sized(90) if flags & 64 else b"", deadline, run, salt, allowance, signature
    return Payment(network.id, prefix, payer, payee, offset, amount, known, issued_at, *rest)
