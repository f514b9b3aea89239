"""Banks upgrade one after another (step 4 of "From format 1"). A customer of the first pays customers of the second, whose accounts have been
open all along. When the second bank starts, it pays those payments back as if the accounts had never been opened, because it does not
wait for its opening orders. The payers' receipts are true, and the payees never get the money.

It breaks E6 and D28 (no open account is forgotten), and D30: only a payment to an account that has never been open goes back.
--control starts the second bank before the payments."""

from concurrent.futures import ThreadPoolExecutor

from ops_rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])  # On 32 cores the bug does not show.

ACCOUNTS = int(os.environ.get("ACCOUNTS", 6000))


def story():
    release("old")
    net = Net().start()
    first, second = net.banks
    alice = Wallet(net, "alice", 0, 10000)
    customers = [address(1, key) for key in sorted(os.urandom(32) for _ in range(ACCOUNTS))]

    def open_account(account):
        for path, body in (("", None), ("/deposits/first", {"amount": "7"})):
            need(
                until(
                    lambda: call(f"{second.http}/v1/accounts/{account}{path}", "PUT", body, second.token)[0] == 200, 30
                ),
                "no account",
            )

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(open_account, customers))
    Upgrade(net).stop().nodes().close().bank(first).wallets(alice).bank(second, start=CONTROL)
    payees = customers[-5:]
    for payee in payees:
        ran = alice.run("pay", "--to", payee, "--amount", 100, "--reference", "wages")
        need(ran.code == 0, f"not paid: {ran}")
    if not CONTROL:
        time.sleep(2), ready(second.start())
    time.sleep(8)
    balances = [call(f"{second.http}/v1/accounts/{it}", token=second.token)[1]["balance"] for it in payees]
    facts = f"five old customers with 7 were each paid 100, with a receipt, and own {balances}; their payer, who had 10000, owns {alice.books()['balance']}"
    if any(int(it) != 107 for it in balances):
        raise Bug(facts)
    return facts


main(story)
