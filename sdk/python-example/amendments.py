"""The amendments of section 3 of docs/protocol.md that change keys."""

from typing import Any

from formats import Network, digest, enc, holds, is_weak, require


def amend(network: Network, signed: Any) -> None:
    """Checks an amendment, as a server gives it in JSON, and takes its key. It ignores one about anything else."""
    amendment = signed["amendment"]
    key = bytes.fromhex(amendment["key"])
    if it := amendment.get("bank_key"):
        check(network, signed, enc(1 << 16 | it["bank"], it["term"], it["replaces"], it["old_until"]), network.quorum)
        if it["bank"] < len(network.banks):
            network.banks[it["bank"]].setdefault(it["term"], key)
    elif it := amendment.get("validator_key"):
        is_handover = it.get("address") is not None
        subject = enc((5 if is_handover else 2) << 16 | it["validator"], it["term"], bytes.fromhex(it["link_key"]))
        subject += text(it["address"]) if is_handover else b""
        require((it["validator"], it["term"] - 1) in check(network, signed, subject, network.quorum), "not_by_holder")
        network.validators[it["validator"]].setdefault(it["term"], key)
    elif it := amendment.get("retirement"):
        holder = it["validator"], it["term"]
        require(holder in check(network, signed, enc(3 << 16 | holder[0], holder[1], it["from"]), 1), "not_by_holder")
        network.retirements.setdefault(holder, it["from"])


def text(value: str) -> bytes:
    return enc(len(value.encode()), value.encode())


def check(network: Network, signed: Any, subject: bytes, needed: int) -> set[tuple[int, int]]:
    """Returns each signer's index and term."""
    amendment, signers = signed["amendment"], set()
    key, url = bytes.fromhex(amendment["key"]), amendment.get("http")
    require(len(key) == 32 and not is_weak(key), "weak_key")
    # Version 1, and not suspended. Only a handover has a name, and perhaps a URL.
    names = text(amendment["name"]) + (enc(0) if url is None else enc(1, text(url)))
    hashed = digest("tl/amendment", network.id, subject, 1, 0, key, names)
    for each in signed["signatures"]:
        validator, term = each["validator"], each.get("term", 0)
        require(validator in range(len(network.validators)), "unknown_validator")
        keys = network.validators[validator]
        require(term in keys, "unknown_term")
        require(holds(bytes.fromhex(each["signature"]), keys[term], "tl/amendment", hashed), "bad_signature")
        signers.add((validator, term))
    require(len(dict(signers)) >= needed, "too_few_signatures")
    return signers
