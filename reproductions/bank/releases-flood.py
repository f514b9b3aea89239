"""A stranger keeps thousands of long proofs waiting at a bank's `/releases`, which checks one at a time.

A wallet waits 3 s for its turn and then hangs up, so money that only its own votes can release stays missing.
"""

import asyncio
import json
import resource
import threading
import time
from urllib.parse import urlsplit

from rig import Bug, Customer, b64, bundle, call, listed, need, now, run

VALIDATORS, CONNECTIONS, PATIENCE_S, TRIES = 16, 4000, 3, 3


def endorsement(net, payment, voters) -> bytes:
    votes = [net.signed_vote(voter, bundle([payment])[0], 10**6, now()) for voter in voters]
    return payment.encode() + listed([payment.signature + b"\0\1\0" + listed(votes)])


async def flood(url: str, body: bytes, answers: list) -> None:
    to = urlsplit(url)
    head = f"POST {to.path} HTTP/1.1\r\nhost: bank\r\ncontent-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n"

    async def repeat():
        reader, writer = await asyncio.open_connection(to.hostname, to.port, local_addr=("127.0.0.2", 0))
        while True:
            writer.write(head.encode() + body)
            answers.append((await reader.readuntil(b"}")).split()[1])

    await asyncio.gather(*(repeat() for _ in range(CONNECTIONS)), return_exceptions=True)


def main(net):
    customer, other = Customer(net, 0).open(100), Customer(net, 0).open(100)
    # Every signature is true, and only the last step finds that one validator's votes are too few.
    payment, rival = (endorsement(net, other.sign(customer, amount, 0), [0]) for amount in (1, 2))
    junk, answers = json.dumps({"votes": b64(payment + listed([rival] * VALIDATORS))}).encode(), []
    threading.Thread(target=lambda: asyncio.run(flood(f"{other.url}/releases", junk, answers)), daemon=True).start()
    need(lambda: answers.count(b"422") > CONNECTIONS, "the flood is being checked", 120)

    taken, began = 0, time.monotonic()
    for _ in range(TRIES):
        votes = endorsement(net, customer.sign(customer, 10), range(VALIDATORS)) + listed([])
        taken += call("POST", f"{customer.url}/releases", {"votes": b64(votes)}, timeout=PATIENCE_S)[0] == 200
    saw = f"{taken} of a wallet's {TRIES} sets of votes were taken during the flood, in {time.monotonic() - began:.1f} s"
    if taken < TRIES:
        raise Bug(saw)
    return saw


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run(main, validators=VALIDATORS)
