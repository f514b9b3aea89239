"""A bank of 5de9e3f4 has lost the journal's record of the deposit `Wire-17`, and is upgraded. It then takes `wire-17` as a new deposit,
though it refuses such a name for every other deposit (D27). --control: the record is not lost."""

from bank_rig import insist
from ops_rig import *
from till_rig import use


def close_the_first_file(bank, filler):
    while len(list(bank.mirror.glob("*.log"))) < 2:
        lines = (
            json.dumps({"deposit": filler.account, "name": os.urandom(30).hex(), "amount": "1"}) for _ in range(5000)
        )
        link = http.client.HTTPConnection(bank.http.removeprefix("http://"), timeout=100)
        link.request("POST", "/v1/orders", "\n".join(lines), {"Authorization": f"Bearer {bank.token}"})
        link.getresponse().read()


def lose_the_record_of(bank, name):
    for file in (min(it.glob("*.log")) for it in (bank.mirror, bank.data / "orders")):
        file.write_bytes(file.read_bytes().replace(name, bytes(len(name))))


def story():
    use(os.environ["FORMAT2_PROGRAMS"])
    net = Net().start()
    bank, alice = net.banks[0], Wallet(net, "alice", 0)
    need(insist(alice, "/deposits/Wire-17", {"amount": "500"})[0] == 200, "no deposit")
    close_the_first_file(bank, filler := Wallet(net, "filler", 0)), insist(filler, "/deposits/a", {"amount": "1"})
    bank.stop(signal.SIGTERM), CONTROL or lose_the_record_of(bank, b"Wire-17")
    use(os.environ["PROGRAMS"]), ready(bank.start())
    status, answer = insist(alice, "/deposits/wire-17", {"amount": "500"})
    if status == 200:
        raise Bug(f"Alice has {answer['balance']}, and not 500")
    return f"{status} {answer['code']}"


main(story)
