"""An archive that has once been ready never says that it is behind, however long it is cut off from the validators.

Archive 0 loses its lines to the validators and the other archives, and its own clients still reach it. Alice, who does not, pays Bob. Her bank then
gives her account a new key. 40 s after the cut the archive still answers 200 at /ready, gives Bob's history, the positions and the
banks' feeds without the payment and with no `horizon`, says that Alice's line is settled no further with `more: false` (an answer
that has no `caught_up_to` either), and accepts the pass that the new key has voided.

Breaks D21 (an archive that is behind says so, with `catching_up` or a `horizon`) and D64 (a new key voids the account's passes as soon
as it is in the log). With --control, no line is cut."""

from archive_rig import *


def story():
    net = Net()
    archive, other = net.archives[:2]
    lines = lines_of(net, archive)
    net.start()
    alice, bob, member = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1), member_pass(net)
    old_pass = need(alice.run("pass").last.get("pass"), "no pass")
    need(until(lambda: call(archive.http + "/v1/pass", token=old_pass)[0] == 204, 10), "the pass is not accepted")
    CONTROL or [line.cut() for line in lines]
    cut_at, alice.view = time.time(), without_archive(net, 0)

    paid = alice.paid(bob, 777, "rent")["id"]
    signer = net.entries["auditors"][1]["link_key"]  # any other key
    need(until(lambda: alice.order("/signer", {"key": signer})[0] == 200, 20), "no new key")
    need(
        until(lambda: call(other.http + "/v1/pass", token=old_pass)[0] == 401, 10),
        "another archive still accepts the old pass",
    )
    time.sleep(max(2, cut_at + 40 - time.time()))

    wrong, ask = [], lambda path, token=member: call(archive.http + path, token=token)
    code, page = ask(f"/v1/accounts/{bob.account}/payments?direction=incoming")
    if code == 200 and not page.get("horizon") and paid not in json.dumps(page):
        wrong.append(f"Bob's history lacks the payment: {page}")
    code, page = ask("/v1/positions")
    if code == 200 and not page.get("horizon") and int(page["banks"][0]["paid"]) != 777:
        wrong.append("the positions lack it")
    code, page = ask(f"/v1/accounts/{alice.account}/settled")
    if code == 200 and not page.get("horizon") and not page["more"] and int(page["to"]) < 777:
        wrong.append(f"Alice's line is {page}")
    if ask(f"/v1/accounts/{alice.account}/payments", old_pass)[0] == 200:
        wrong.append("the voided pass still reads Alice's history")
    if wrong:
        raise Bug(f"{time.time() - cut_at:.0f} s behind, /ready answers {ask('/ready')[0]}; " + "; ".join(wrong))
    return "the archive is up to date, or says that it is not"


main(story)
