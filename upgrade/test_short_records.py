"""Upgrades of a bank that has lost its disks, and whose records may lack what it did."""

import json
import shutil

from upgrade import sample
from upgrade.case import ACCOUNTS, FACTS, NETWORK
from upgrade.devnet import Json, until
from upgrade.test_mishaps import BANK, BOOKS, DISKS, OWED, Closed

ORDERS = (*BOOKS, "--orders", "orders.jsonl")


class ShortRecords(Closed):
    def keep_only(self, bank: int, *orders: Json) -> None:
        self.lose(f"data/bank-{bank}", f"mirrors/bank-{bank}")
        self.path("orders.jsonl").write_text("\n".join(map(json.dumps, orders)))
        config = self.path(f"config/bank-{bank}.toml")
        config.write_text(config.read_text().split("[[opening_deposits]]")[0])

    def left_for(self, bank: int, name: str) -> dict[str, int]:
        return {it["why"]: int(it["amount"]) for it in self.undecided(bank) if it["account"] == ACCOUNTS[name]}

    def copy_in(self, *folders: str) -> None:
        for folder in folders:
            shutil.copytree(sample.original() / folder, self.path(folder), dirs_exist_ok=True)

    def test_a_payment_is_held_back_from_a_deposit_that_is_repeated_later(self) -> None:
        self.close(validators=5)
        account = ACCOUNTS["splits"]
        self.keep_only(0, {"open": account}, {"deposit": account, "name": "known", "amount": "100"})
        self.upgrade("bank-0", more=ORDERS)
        self.assertEqual(self.net.order(0, f"{account}/deposits/lost", {"amount": "9900"})["limit"], "9700")
        self.assertEqual(self.left_for(0, "splits"), {"held_back": 300, "overdrawn": 200})

    def test_only_its_own_withdrawal_takes_or_frees_what_was_overdrawn(self) -> None:
        def withdraw(name: str, amount: int) -> tuple[int, int]:
            """Its status, and what the holder can then spend."""
            order = {"withdraw": account, "name": name, "amount": str(amount)}
            [status] = until("the bank decides", lambda: {self.order(0, order)} - {503})
            shown = self.net.order(0, account)
            return status, int(shown["limit"]) - int(shown["withdrawn"]) - int(shown["released"])

        self.close()
        self.keep_only(0)
        self.upgrade("bank-0", more=ORDERS)
        account = ACCOUNTS["sdk-payer"]
        self.net.order(0, f"{account}/deposits/first", {"amount": "10000"})
        self.assertEqual(withdraw("cash", 760), (200, 9000))
        self.assertEqual(withdraw("too much", 9001), (409, 9000))
        self.assertEqual(withdraw("format-1.overdrawn", 200), (200, 9000))
        with self.net.without(self.net.of("bank")):
            self.lose(*DISKS)
        self.net.start_nodes([])
        self.assertEqual(withdraw("the rest", 9000), (200, 0))
        self.assertEqual(withdraw("format-1.overdrawn.2", 40), (200, 0))

    def test_a_bank_with_a_new_key_is_upgraded_only_with_its_first(self) -> None:
        self.close()
        self.keep_only(1, {"open": ACCOUNTS["unopened"]})
        run, config = self.net.run, self.path("config/bank-1.toml")
        change = ("--bank-key", 1, "--new-keys", "keys/new.key", "--overlap-s", 0)
        run("amendment", "propose", *NETWORK, *change, "--out", "draft.json")
        for validator in range(6):
            run("amendment", "sign", "--config", f"config/validator-{validator}.toml", "draft.json")
        run("amendment", "publish", *NETWORK, "draft.json")
        run("amendment", "fetch", *NETWORK)
        first = config.read_text()
        later = first.replace("bank-1.key", "new.key")
        for text, code in ((later, 1), (first, 0)):
            config.write_text(text)
            run("migrate", "--config", config, *ORDERS, expect=code)
        config.write_text(config.read_text().replace(first, later))
        self.upgrade("bank-0", "bank-1", more=BOOKS)
        self.assertEqual(self.net.order(1, ACCOUNTS["unopened"])["balance"], "0")

    def test_a_backup_may_be_copied_over_what_refused_starts_have_left(self) -> None:
        self.close()
        self.keep_only(0)
        for _ in range(3):
            self.assertIn(OWED, self.refusal())
        self.copy_in(*DISKS)
        self.assertTrue(self.net.run(*BANK, *BOOKS)[-1]["upgraded"])
        self.start_bank()
        self.assertEqual(int(self.net.order(0, ACCOUNTS["alice"])["balance"]), FACTS["balances"]["alice"]["spendable"])

    def test_a_bank_that_cannot_start_is_never_said_to_need_no_upgrade(self) -> None:
        self.close()
        self.keep_only(0)
        self.assertIn(OWED, self.refusal())
        self.net.run(*BANK, *BOOKS, expect=1)
        self.upgrade("bank-0", more=ORDERS)
        self.net.terminate(self.net.of("bank")[0])
        self.copy_in(DISKS[0])
        mirror = sample.files(self.path(DISKS[1]))
        self.net.run(*BANK, *BOOKS, expect=1)
        self.assertEqual(sample.files(self.path(DISKS[1])), mirror)
