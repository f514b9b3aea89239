"""One address, with no account, takes all 256 of a gateway's places for batches, and another customer's batches are refused as `busy`.

It keeps 600 requests open at /v1/payments/batch, each with 16 badly signed payments. Those wait on the slow track, and hold their places meanwhile.

It breaks F7 (no input from the network starves other clients). With --control, that address keeps 100 requests open."""

import asyncio
import re

import record_wire as W
from doors_rig import *


def story():
    net = Net().start()
    alice, bob, gateway, network = (
        Wallet(net, "alice", 0, 1000),
        Wallet(net, "bob", 1),
        net.gateways[0],
        W.Network(net.file),
    )
    seed, books = (
        bytes.fromhex(tomllib.loads((alice.dir / "key.toml").read_text())["secret"]),
        call(f"{alice.bank.http}/v1/accounts/{alice.account}", token=pass_of(alice))[1],
    )
    allowance, now = (
        W.Allowance(int(books["limit"]), 0, None, int(books["generation"]), 0, bytes.fromhex(books["signature"])),
        time.time_ns() // 1000,
    )

    def payment(offset, salt):
        it = W.Payment(
            alice.account, bob.account, offset, 1, offset, now, b"", now + 10**9, None, salt, allowance, b""
        ).signed(network, seed)
        return it.terms(network) + it.signature

    model, end = payment(500, salt := os.urandom(16)), time.time() + 8

    async def send_junk():
        answers, link = await asyncio.open_connection("127.0.0.1", port(gateway), local_addr=("127.0.0.2", 0))
        while time.time() < end:
            body = W.enc(16, *[model.replace(salt, os.urandom(16)) for _ in range(16)])
            link.write(
                f"POST /v1/payments/batch HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
            await answers.readexactly(
                int(re.search(rb"content-length: (\d+)", head := await answers.readuntil(b"\r\n\r\n"))[1])
            )
            await asyncio.sleep(0.1 * (head[9:12] != b"200"))

    async def crowd():
        await asyncio.gather(*[send_junk() for _ in range(100 if CONTROL else 600)], return_exceptions=True)

    threading.Thread(target=lambda: asyncio.run(crowd()), daemon=True).start()
    time.sleep(2)
    paid = 0
    for _ in range(40):
        link = http.client.HTTPConnection("127.0.0.1", port(gateway), timeout=10)
        link.request("POST", "/v1/payments/batch", W.enc(1, payment(paid, salt)))
        answer = link.getresponse()
        paid += answer.status == 200 and len(answer.read()) > 1
        time.sleep(0.08)
    if paid < 30:
        raise Bug(f"{40 - paid} of another address's 40 honest batches got no receipt")
    return f"{paid} of 40 honest batches were confirmed"


main(story)
