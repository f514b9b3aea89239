"""Passes, and applications for them (protocol.md, section 10)."""

import base64

from .account import Account
from .network import Network
from .request import secret_of
from .signatures import SecretKey, digest
from .wire import integer


def _signed(network: Network, key: SecretKey, holder: bytes, expires_at: int) -> str:
    claim = holder + integer(expires_at)
    signature = key.sign(b"tl/pass", digest(b"tl/pass", network.id + claim))
    return "tlpass." + base64.urlsafe_b64encode(claim + signature).decode().rstrip("=")


def of_account(network: Network, bank: SecretKey, account: Account, generation: int, expires_at: int) -> str:
    return _signed(network, bank, b"\0" + account.encode() + integer(generation), expires_at)


def of_member(network: Network, link_key: SecretKey, expires_at: int) -> str:
    """It counts the most removals that there can be, so only its own key's removal ends it."""
    return _signed(network, link_key, b"\2" + link_key.public, expires_at - expires_at % 60_000_000 + 999)


def _applicant(signer: SecretKey) -> SecretKey:
    return SecretKey(digest(b"tl/apply", secret_of(signer.seed)))


def warrant(signer: SecretKey, account: Account) -> bytes:
    return signer.sign(b"tl/warrant", digest(b"tl/warrant", account.encode() + _applicant(signer).public))


def application(network: Network, signer: SecretKey, account: Account, time: int) -> dict[str, str | int]:
    key = _applicant(signer)
    signature = key.sign(b"tl/apply", digest(b"tl/apply", network.id + account.encode() + integer(time)))
    return {
        "key": key.public.hex(),
        "warrant": warrant(signer, account).hex(),
        "time": time,
        "signature": signature.hex(),
    }
