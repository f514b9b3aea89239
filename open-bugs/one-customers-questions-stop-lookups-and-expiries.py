"""One customer, from one address, keeps every archive from giving anybody a receipt or an expiry.

The customer pays one of its own requests 1,000 times, and then asks `/v1/expiry` about it on 1,500 connections, at a seventh of the
limit on requests. Each answer judges all 1,000 payments, which is just too few to count as a long search. So it runs in the pool of two
threads that serves lookups, receipts, histories and expiries in the order of their arrival. An honest shop's sale then does not end.

Breaks F7 (no network input starves other clients) and D33. With --control the request was paid once, and is asked about as often."""

import asyncio
import resource
import urllib.parse

from stress_rig import *

CONNECTIONS, PATIENCE = 1500, 20


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    net, answers = Net().start(), collections.Counter()
    alice, shop, own, payer = (
        Wallet(net, "alice", 1, 100),
        Wallet(net, "shop", 1),
        Wallet(net, "own", 0),
        Customer(net).open(net),
    )
    paid, reference = (
        alice.paid(shop, 1, "before")["id"],
        own.run("request", "--amount", 1, "--reference", "x", "--expires-in-s", 900).last["reference"],
    )
    own_pass, alice_pass = (need(it.run("pass").last.get("pass"), "no pass") for it in (own, alice))
    for batch in range(250):  # Four of each 200 pay the request.
        is_right = lambda at: at == 0 if CONTROL else at % 50 == 0
        post(
            net.gateways[0],
            [
                payer.sign(at, 0, 600, reference=reference.encode() * is_right(at), payee=enc(*account(own.account)))
                for at in range(200 * batch, 200 * batch + 200)
            ],
        )
    path = "/v1/expiry?" + urllib.parse.urlencode(
        {"payee": own.account, "amount": 1, "reference": reference.encode().hex()}
    )
    time.sleep(5)
    began, answer = time.time(), call(net.archives[0].http + path, token=own_pass)
    need(answer[1].get("state") == "paid", answer), print(f"one question takes {time.time() - began:.3f} s")

    async def ask(archive, delay):
        await asyncio.sleep(delay)
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", archive.http.rpartition(":")[2], local_addr=("127.0.0.2", 0)
        )
        while True:
            due = time.time() + 2
            writer.write(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {own_pass}\r\n\r\n".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
            answers[int(head.split()[1])] += 1
            await asyncio.sleep(due - time.time())

    async def crowd():
        await asyncio.gather(
            *(ask(it, 2 * at / CONNECTIONS) for it in net.archives for at in range(CONNECTIONS)), return_exceptions=True
        )

    def receipt(archive):
        began = time.time()
        receipts.append(
            (
                call(f"{archive.http}/v1/payments/{paid}/receipt", token=alice_pass, timeout=10)[0],
                round(time.time() - began, 2),
            )
        )

    began, receipts = time.time(), []
    beside(asyncio.run, crowd()), time.sleep(6)
    askers = [beside(receipt, it) for it in net.archives]
    sale = shop.run("request", "--amount", 5, "--reference", "sale", "--expires-in-s", 2, "--wait", limit=PATIENCE)
    [it.join() for it in askers]
    seen = (
        f"a sale of 2 s was {sale.last.get('state', 'open')} after {sale.seconds:.1f} s; a receipt's status and seconds at each archive: {receipts}; "
        f"the customer asked each {sum(answers.values()) / 3 / (time.time() - began):.0f} times a second"
    )
    if (
        sale.last.get("state") != "expired"
        or sale.seconds > 7
        or all(code != 200 or took > 2 for code, took in receipts)
    ):
        raise Bug(seen)
    return seen


main(story)
